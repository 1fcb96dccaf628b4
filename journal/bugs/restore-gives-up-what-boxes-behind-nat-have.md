# restore-gives-up-what-boxes-behind-nat-have: a restore took running boxes behind NAT for silent

**Found by** an independent tester of the operator's tools.

**Showed.** With every trusted disk lost, all that came after the backup was given up, though three venues had it.

**Cause.** Their homes were down, and the command listened where nobody could dial it.

**Fix.** It listens at the box's own peer port, waits up to 8 s for dials, and asks whoever comes. On a machine at a new address, those boxes must first be given it with `--join`. The command names any that stay silent.

**[A limit](../refuting-the-limits.md).** One that has not been given the new address sends nothing there, just like a dead one. The command names it and stops, but `--force` goes ahead, as for any silent box.
A further refusal would stop every restore of a network that has lost a venue.

**Test.** `TestARecoveryKeepsWhatOnlyABoxBehindNATHas` in `internal/box`. A new address is **open**, and `TestKnownIssueARecoveryAtANewAddressHearsARunningBoxBehindNAT` is expected to fail.

**Cost.** Up to 8 s for each run.
