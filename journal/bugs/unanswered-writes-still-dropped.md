# unanswered-writes-still-dropped: writes that waited to be let in were dropped, and a burst lost its newest

**Found by** an independent check of the fix for [unanswered-writes-dropped](unanswered-writes-dropped.md).

**Showed.** With no fault, 118 of 400 whole, chunked PUTs of one name were dropped after 20 s if a `DELETE` or a short `PUT`
followed them. At the S3 port, a burst of 401 lost its newest 12, so the name kept an old body. And such a line held up the
same token's other uploads for about 16 s.

**Cause.** A name's line and the port's gate knew nothing of each other. The line took a write that waited at the gate for one
that had stalled. The gate gave all of a token's memory to writes that could only wait, and refused the newest when it was full.

**Fix.** A write waits outside the gate, unread, until 16 or fewer stand before it. One that the box keeps waiting, there or
at the gate, counts as in line, and no later one is saved before it is read. It waits [parked](publish-flood.md), so the S3 port has places for about 1,600 such writes, where it had 389.

At first the oldest of those gave up its place when there was no other. That caused
[making-way-drops-another-tokens-newest](making-way-drops-another-tokens-newest.md) and
[given-up-writes-drop-their-tokens-newest](given-up-writes-drop-their-tokens-newest.md), and is gone. And every write that had
waited outside was taken for one whose client had left, so rivals who wait for their answers stayed in single file after a burst.
Now the box asks the socket.

**Open.** Only the limit in [unanswered-writes-dropped](unanswered-writes-dropped.md). An HTTP/2 stream can't be parked, so
it meets that limit sooner.

**Test.** `TestWritesThatWaitUnreadAreNotDroppedForADeletionOrAShortWrite`, `TestAWriteThatOtherUploadsKeepAtTheGateIsNotTakenForStalled`,
`TestALongLineHoldsUpNoOtherName`, `TestABurstOfMoreWritesThanThePortCouldHoldOpenAllTakeEffect` and
`TestRivalsWhoWaitedBehindABurstOweEachOtherNoOrder` in `internal/api/writes`. On real boxes, all 401 take effect in order with a
`DELETE` last, and so do 991 at the S3 port.

**Cost.** A write waits for an earlier one of its name that is kept at the gate, for as long as that does.

**Attack.** An independent tester sent a burst among 64 clients that waited for their answers at one name; none of those was refused, though their rate was
about half from then on, in the one run. The fix caused a new loss: a token with no place left began 70 writes of a name and sent no body, and 83 of another
token's 101 whole writes were dropped for them, the newest too. That showed in 3 runs of 3, and not before the fix.

**Attack.** An independent tester of the parking found that asking the socket misses a client whose leaving lies behind its body. Beside an import of
1,100, such a write [replaced a later one that had been confirmed](parked-write-lands-after-a-later-one.md), in three runs of three. Beside 900 the
order held, which it did not before.
