# elections-stop-expiry: while leaders kept changing, nothing expired

**Found by** an independent tester of the core.

**Showed.** The leader was killed and started again every 9 s. A name was served 103 s after its expiry, with no leader for only 16 s of that.

**Cause.** The ledger's time moves on by what the voters' clocks have counted between two of the leader's readings, 10 s apart. A new leader had no earlier reading, so each election lost up to 10 s.

**Fix.** Each voter notes its uptime when it sees that time move on. A new leader first enters what a majority have counted since. That began after the last readings, so nothing is counted twice.
Retention is applied whenever the time has moved, and not only at a tick. Tickets still end only at ticks.

**Test.** `TestANameExpiresThoughNoLeaderLastsATick` in `internal/ledger`, which fails without the fix, and also holds that it is not early. In the case the name now goes 17 s late.

**Cost.** One more entry after an election, and one more field in a voter's status. Voters of an earlier build don't send it, and while they are a majority the time is lost as before.

**Attack.** An independent tester found that the fix, as of d1c010ba, let names expire up to 0.4 s early, in 6 of 8 runs on real boxes where most voters had
been paused for 16 s. The new leader's step then takes all 15 s that an age allows for, and publishes commit in the second for which it waits for a silent
voter. Nothing was early with that step held to 10 s, or left out, in two runs each; the test fails without it.
