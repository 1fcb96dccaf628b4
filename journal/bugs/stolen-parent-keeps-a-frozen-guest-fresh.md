# stolen-parent-keeps-a-frozen-guest-fresh: a stolen box can play back the time that a guest has lost

**Found by** an independent reading of the documents.

**Showed.** In simulation, a box took statements for news a minute after its last challenge. If its host had stopped all its clocks, those could be as old as the pause was long, and it would serve old versions unmarked.

**Cause.** A box learns a trusted box's clock by one challenge, and then dates each statement by its own clock.

**Open.** A fix is possible, and was not tried: what a challenge shows could expire within 9 s. Every box would then challenge that often, for ever, and trusted boxes would sign each answer.
[The design](../signed-freshness.md) avoids that load, and overloaded voters are what made [4,000 boxes collapse](../../docs/SCALE.md). A guest whose uptime runs through the pause is [not affected](suspended-signer-played-back.md).

**Test.** `TestAGuestWhoseClocksWereAllStoppedTakesNothingOldForNewsAfterNineSeconds` in `internal/ledger/follow` is expected to fail.
