# unanswered-writes-still-dropped: writes that waited to be let in were dropped, and a burst lost its newest

**Found by** an independent check of the fix for [unanswered-writes-dropped](unanswered-writes-dropped.md).

**Showed.** With no fault, 118 of 400 whole, chunked PUTs of one name were dropped after 20 s if a `DELETE` or a short `PUT`
followed them. At the S3 port, a burst of 401 lost its newest 12, so the name kept an old body. And such a line held up the
same token's other uploads for about 16 s.

**Cause.** A name's line and the port's gate knew nothing of each other. The line took a write that waited at the gate for one
that had stalled. The gate gave all of a token's memory to writes that could only wait, and refused the newest when it was full.

**Fix.** A write waits outside the gate, unread, until 16 or fewer stand before it. One that the box keeps waiting, there or
at the gate, counts as in line, and no later one is saved before it is read. When the token has no place left, the oldest
of its writes of that name that wait outside gives up its own. (At first any token's did, which caused
[making-way-drops-another-tokens-newest](making-way-drops-another-tokens-newest.md).)

**Open.** A burst of more writes than the token has places, about 389 at the S3 port, still loses some, though no longer its
newest. That is the limit in [unanswered-writes-dropped](unanswered-writes-dropped.md): the client can't be slowed, and memory
is finite. HTTP/2 writes don't wait outside, since they share a window, so a full port still refuses their newest.
And this fix caused [given-up-writes-drop-their-tokens-newest](given-up-writes-drop-their-tokens-newest.md).

**Test.** `TestWritesThatWaitUnreadAreNotDroppedForADeletionOrAShortWrite`, `TestAWriteThatOtherUploadsKeepAtTheGateIsNotTakenForStalled`,
`TestALongLineHoldsUpNoOtherName` and `TestABurstThatOverfillsThePortKeepsItsNewest` in `internal/api/writes`, which fail without
the fix, and `TestKnownIssueABurstThatOverfillsThePortDropsSupersededWrites` for what is left. On real boxes, all 401 take
effect in order with a `DELETE` or a short `PUT` last. At the S3 port 389 do, in order, and the last sent is the newest.

**Cost.** A write may wait 90 s, where it waited 20, for an earlier one of its name that is kept at the gate. A client that
does wait for its answer, but joins such a line, is ordered as if it had left, and may get 503 to make way.

**Attack.** An independent tester sent a burst among 64 clients that waited for their answers at one name; none of those was refused, though their rate was
about half from then on, in the one run. The fix caused a new loss: a token with no place left began 70 writes of a name and sent no body, and 83 of another
token's 101 whole writes were dropped for them, the newest too. That showed in 3 runs of 3, and not before the fix.
