# preopened-connection-loses-a-confirmed-write: a write on a connection that was opened early was replaced by an earlier one

**Found by** an independent check of the fix for [write-behind-a-download-replaces-a-later-one](write-behind-a-download-replaces-a-later-one.md).

**Showed.** With no fault, a client opened a connection. Later it sent a write on another, and closed that. 30 ms later it wrote the name on the
first, and that was confirmed. The earlier write replaced it, 8 times of 8. So did one on a new connection to a paused box, when the later was on a kept one.

**Cause.** A connection's first request stands in line by when that was accepted. This is too early if it was silent, and too late if the box was.

**Fix.** The line is as it was, but a commit also outdates those behind it that may have been sent first, by the kernel's dates. If its
client is waiting, any doubt is enough. If it has left, the kernel must be sure. And a write waits for a commit whose client has left, wherever that stands.

**Open.** The earlier write is then refused, and its client doesn't hear. If both clients have left, the earlier may still end as the newest: when they were sent
within about 20 ms, or it was already committing when the later came. Dating each first request by its bytes was tried, and passed the tests. It was
dropped since those dates jitter by some milliseconds, which would misorder connections that are used quickly in the order of their opening.
An exact order needs the kernel's timestamp for a request's first packet.

**Test.** Those in `internal/api/writes/dates_test.go`, and the random scenarios of `TestNorDoesOneWithConnectionsOpenedEarlyAndNamesInBodies`, which found the need
to wait for a commit. `TestKnownIssueTwoUnansweredWritesAreMisorderedIfTheLaterOnesConnectionWasOpenedFirst` shows what is left. On real boxes none of 128 is replaced.

**Cost.** Up to two more system calls for each write. One whose client has left is also refused if it was in truth the later, but came within about 20 ms
of a write of its name and token that is then confirmed, or on a connection that had been accepted before that.

**Attack.** An independent check saw the tests fail without the fix, and the case pass. On real boxes a 5 s upload on such a connection was kept 3 times of 3, and never before the fix.
One of 24 s gets 503 for the earlier write, as it did before (slow-upload-on-an-early-connection-is-refused). The second set of random scenarios excused that, and without the excuse failed at seed 587.
The fault was the box's, and not the test's. It [has been mended](slow-upload-on-an-early-connection-is-refused.md), and the excuse is gone.
