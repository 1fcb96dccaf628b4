# pipelined-writes-are-overtaken: writes that lay behind others on a connection replaced a later one

**Found by** an independent tester of the ports.

**Showed.** With no fault, a client sent three whole writes of a name on one connection and closed it. 50 ms later it sent a
fourth on a new one. The third ended as the newest, for five names of five.

**Cause.** The box sees a connection's requests one at a time, and dated each when it came to it. So the new connection's
write stood earlier in the line.

**Fix.** Under [the fence](../write-fence.md), a write behind others has its connection's place, with no date or reservation. The last takes effect, and one that is overtaken is no version.

**Test.** `TestWritesBehindADownloadUndoNoLaterOne` and `TestTheLastOfABurstOfUnansweredWritesIsTheNewest` in `internal/httpd/server`.
