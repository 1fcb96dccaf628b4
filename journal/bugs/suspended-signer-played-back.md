# suspended-signer-played-back: what a trusted box signed before a suspension passed for news after it

**Found by** an independent check of the fix for [suspended-serves-old-unmarked](suspended-serves-old-unmarked.md).

**Showed.** By reading, and then in a test. A statement that was an hour old was taken for one of a second ago. So a stolen parent
could have had a box serve old versions unmarked for some seconds, whenever a trusted box's machine had been suspended.

**Cause.** The signer's monotonic clock stood still, and kept its name. A box that learnt that clock afterwards placed the earlier readings as if no time had passed.

**Fix.** A trusted box gives its clock a new name after a suspension, as at a start.

**Test.** `TestATrustedBoxSignsNothingThatItKnewBeforeItsOwnSuspension` in `internal/ledger/follow`, which fails without the fix.

**Cost.** One more challenge from each box below it, after a suspension.

**Attack.** An independent check saw the test fail without the fix. It suspended the leader, two voters and all five, for up to 35 s and in 30 short naps, among 12 real boxes whose runtime was patched to stop the monotonic clock.
None of 6,910 reads was refused, or old and unmarked, and none was marked stale over 0.4 s after the waking. No box was stolen, so playing back was tried only by reading:
a challenge or a confirmation that spans the suspension can only make a statement look older, or is ignored. It found nothing.
