# unanswered-writes-still-dropped: writes that waited to be let in were dropped, and a burst lost its newest

**Found by** an independent check of the fix for [unanswered-writes-dropped](unanswered-writes-dropped.md).

**Showed.** With no fault, 118 of 400 whole, chunked PUTs of one name were dropped after 20 s if a `DELETE` or a short `PUT`
followed them. At the S3 port, a burst of 401 lost its newest 12, so the name kept an old body. And such a line held up the
same token's other uploads for about 16 s.

**Cause.** A name's line and the port's gate knew nothing of each other. The line took a write that waited at the gate for one
that had stalled. The gate gave all of a token's memory to writes that could only wait, and refused the newest when it was full.

**Fix.** There is no line for the gate to know of: under [the fence](../write-fence.md) a write waits for others only once it is saved, and the last takes effect.

**Test.** `TestTheLastOfABurstOfUnansweredWritesIsTheNewest` in `internal/httpd/server`.
