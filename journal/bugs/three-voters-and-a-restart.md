# three-voters-and-a-restart: with two voters dead, a restart of a third stops publishing until a fourth is back

**Found by** the independent reviews of `903b918`.

**Showed.** Three of five voters were up, with intact disks, and nothing could be published for 45 s. The documents said that
three were enough, and the restarted box's `/readyz` said only "ready".

**Cause.** A voter that restarts with no leader votes only once four of the five have shown their logs.

**Fix.** The dead lose their seats after 8 s, down to three, and a restart within one boot votes at once: see [three to five voters](../three-to-five-voters.md).

**What no rule can mend** is a *reboot* before the seats have gone. Call the two that ran on A and B, the one that rebooted C, and
the silent ones D and E. In one history D and E are dead, and C was off for five seconds. In another, C, D and E were cut off from
A and B in those seconds, elected a leader, and acknowledged a publish; then C's machine was put back from an image of just
before. A, B and C see exactly the same messages and the same disks in both. If they commit in the first, they commit in the
second, and give that version number again. So publishes are refused, reads go on, and the operator may give `tidewater vouch`.

**Test.** In `internal/ledger`: `TestDeadVotersLoseTheirSeatsWithNoSpareSoTheRestMayRestart`, `TestThreeOfFiveVotersPublishThoughOneHasRestartedWithinItsBoot`,
`TestAfterARebootTheThirdOfFiveVotersWaitsUntilAnOperatorVouchesForItsDisk`, and for the second history `TestADiskThatIsPutBackWithinOneBootIsNotTakenForTheBoxsOwn`.

**Cost.** Once the seats have gone, the two that were away can't stand in for two more that fail.
