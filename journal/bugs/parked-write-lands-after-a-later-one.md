# parked-write-lands-after-a-later-one: an unanswered write replaced its client's later, confirmed one

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [unanswered-writes-dropped](unanswered-writes-dropped.md).

**Showed.** Beside an import of 1,100 uploads, a client sent a whole write of 600 KB and left. Two seconds later it sent a
short one of the same name, and had that confirmed. Then the first committed, and stayed the newest.

**Cause.** [The same](parked-writes-deadlock-and-are-dropped.md): the first client's leaving lay behind its unread body, so
the two were taken for rivals. When it was seen at last, nothing had noted that a later write had committed.

**Fix.** A write commits only after its token's earlier parked ones of that name are whole, when their leaving shows. It gives
each 20 s from when that is let in. Leaving can be hidden by a slow link too, with nothing parked. So a commit is noted on its
token's earlier writes that are still open, and one of those whose client turns out to have left is refused.

**Test.** `TestAParkedWriteWhoseLeavingIsUnseenGoesBeforeItsTokensNext` and
`TestAWriteThatIsSeenToHaveLeftTooLateDoesNotUndoItsTokensNext` in `internal/api/writes`. The tester's script now prints
"in order".

**Cost.** A write may wait 20 s for a slow one of the same name and token that was parked. One that is refused as too late is
never a version, and its client doesn't hear that. The name holds the later write, as it would have in any case.

**Attack.** An independent tester reran the case once, and the order held. With 20 names, mixed sizes and deletions behind 1,040 stalled uploads, each
name held its last write.
