# service-refuses-a-deleted-file: a cut-off box refused a service's look at a deleted file, for a client that was ahead on any other name

**Found by** `TestWhatAServiceReadsForACookieNeverGoesBackwards` in `lab/faults`, in 3 runs of 4.

**Showed.** In a cut, calls got 503 where they were owed a deletion that the box had: "the service lists live/fickle/0/, and this box has not yet heard of version 248".

**Cause.** A missing name might be a folder, so the box listed it. A listing is refused to a client that has seen anything that the box has not. It showed only when a cut found such a name deleted.

**Open.** A box that is only a moment behind waits for the entries; the fault check found one that refused within 2 ms. A cookie has only hashes of names, so a box can't rule out that a client which is ahead of it has read below the name. Answering all the same [gave a wrong answer](service-folder-goes-missing-in-a-cut.md).
So did noting the folders on each path in the cookie.

Two more ways were weighed, and not built. A call can't be spared the question, since WASI's open has no flag for "not a folder", and Go opens both alike.
A cookie could note the latest *birth* of any name that it has seen, since only a birth makes a folder. But a record doesn't say when its name was born, a cookie that
0.3.0 has written would lack it, and a live stream's reader sees a birth every second.

**Test.** `TestABoxThatIsCutOffSaysThatADeletedFileIsMissingToAClientThatIsAheadOnAnotherName` in `internal/service` is expected to fail.

The case `service-refuses-a-deleted-file-in-a-cut` shows what is still open.
