# suspended-serves-old-unmarked: a suspended machine didn't know that it had been paused

**Found by** the independent reviews of `903b918`.

**Showed.** Waking behind a cut, a box served old versions unmarked for 6 s, and honoured a link that had expired while it slept.

**Cause.** The lease and the date went by Go's monotonic clock, which stands still in a suspension. So did the box's
comparison of its clock with a trusted box's, which let a thief play back what was signed meanwhile.

**Fix.** `internal/sys/suspension` holds the monotonic clock against the kernel's uptime. Any time that it missed is a pause
to the lease, is added to the date, and ends what was known of other boxes' clocks. A guest whose host stops the uptime too has no
clock that shows the pause, so nothing can tell it.

**Test.** `TestABoxWhoseMachineWasSuspendedIsNoLongerFreshAndKnowsThatTimeHasPassed` in `internal/ledger`, and
`TestAnAnswerToAChallengeFromBeforeASuspensionGivesNoLease` in `internal/ledger/follow`. Both fail without the fix.

**Cost.** A system call for each look at the lease, so at least one for each read.

**Attack.** An independent check suspended the other end, and found two more: [a signer](suspended-signer-played-back.md) and
[a leader](paused-leader-old-date.md).
