# stolen-parent-keeps-a-frozen-guest-fresh: a stolen box can play back the time that a guest has lost

**Found by** an independent reading of the documents.

**Showed.** In simulation, a box took statements for news a minute after its last challenge. If its host had stopped all its clocks, those could be as old as the pause was long, and it would serve old versions unmarked.

**Cause.** A box learns a trusted box's clock by one challenge, and then dates each statement by its own clock.

**Open.** One fix was tried: what a challenge shows expired after 9 s, and a box challenged again after 5 s. The test's symptom went, and the tests of `internal/ledger` passed. No message changed.
It shortens the fault, and does not end it: by reckoning, the last statement is believed for 9 s more, so 18 s in all. Keeping to 9 s, with a lease of 7 s, needs a challenge about every 2 s.
It was left out, since it has not been run at scale, on thin links or in an upgrade. Every ordinary box would challenge every 5 s in place of every few minutes, and trusted boxes would sign the answers.
[The design](../signed-freshness.md) avoids that load, and overloaded voters are what made [4,000 boxes collapse](../../docs/SCALE.md). A guest whose uptime runs through the pause is [not affected](suspended-signer-played-back.md).

**Test.** `TestAGuestWhoseClocksWereAllStoppedTakesNothingOldForNewsAfterNineSeconds` in `internal/ledger/follow` is expected to fail.
