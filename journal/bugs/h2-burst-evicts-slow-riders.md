# h2-burst-evicts-slow-riders: one stranger's connection broke off every slow download

**Found by** the independent reviews of `903b918`.

**Showed.** One HTTP/2 connection a second, with 250 POSTs and no bodies, broke off 20 of 20 steady downloads at 256 kbit/s.

**Cause.** Each POST was charged the megabyte that its client may send unasked, though the streams of a connection share that megabyte. So
20 KB booked 250 MB. The port then evicted whoever was 2 s behind, and a slow download looked so, because its write returns only when the
kernel's queue has half emptied.

**Fix.** A connection is charged for its window once. Before the port evicts a request that has bytes waiting in the kernel, it credits what
the client has acknowledged, up to the time of the last send, and chooses again.

**Test.** `TestTheBodiesOfAConnectionAreChargedForTheOneWindowThatTheyShare` in `internal/httpd/server` and `TestWhoIsEvicted` in
`internal/httpd/connlimit`, which fail without the fix. The case passes.

**Cost.** A system call for each busy connection that is about to be evicted.

**Attack.** An independent check read the fix and reran the case, and found nothing.
