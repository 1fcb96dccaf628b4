# preopened-connection-loses-a-confirmed-write: a write on a connection that was opened early was replaced by an earlier one

**Found by** an independent check of the fix for [write-behind-a-download-replaces-a-later-one](write-behind-a-download-replaces-a-later-one.md).

**Showed.** With no fault, a client opened a connection. Later it sent a write on another, and closed that. 30 ms later it wrote the name on the
first, and that was confirmed. The earlier write replaced it, 8 times of 8. So did one on a new connection to a paused box, when the later was on a kept one.

**Cause.** A connection's first request stands in line by when that was accepted. This is too early if it was silent, and too late if the box was.

**Fix.** The line and the kernel's dates are gone: [the fence](../write-fence.md) replaced them. Unanswered writes go by the opening of their connections, and none replaces a confirmed write that may be later. Which of two connections was written to first can't be known.

**Test.** `TestUnansweredWritesGoByTheOpeningOfTheirConnections` and `TestWritesBehindADownloadUndoNoLaterOne` in `internal/httpd/server`.
