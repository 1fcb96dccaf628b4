# stolen-parent-keeps-a-frozen-guest-fresh: a stolen box can play back the time that a guest has lost

**Found by** an independent reading of the documents.

**Showed.** In simulation, a box took statements for news a minute after its last challenge. If its host had stopped all its clocks, those could be as old as the pause was long, and it would serve old versions unmarked.

**Cause.** A box learnt a trusted box's clock by one challenge, and then dated each statement by its own clock.

**Fix.** No clock is learnt. A statement counts only for the box whose challenge it answers, and for no moment after that was drawn: see [beats](../beats.md).
So a 404 is never confirmed by playing back, and the lease ends at most 9 s after the machine runs again. Nothing on such a machine can show the pause sooner.

An earlier try let a learnt clock expire after 9 s. That shortened the fault to 18 s, and was left out.

**Test.** `TestStatementsThatAnswerNoneOfABoxsChallengesKeepItFreshForNineSecondsAtMost` in `internal/ledger`.

**Cost.** A challenge from each ordinary box every 2 s, merged up the tree.
