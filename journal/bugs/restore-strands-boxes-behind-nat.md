# restore-strands-boxes-behind-nat: boxes behind NAT never found a network that was restored at new addresses

**Found by** an independent tester of the operator's tools.

**Showed.** They went on dialling dead addresses, even with a new `--join`.

**Cause.** `--join` was used only to get credentials.

**Fix.** A box that has no leader, and reaches no trusted box, asks whichever box is at its `--join` address for entries.

**Test.** `TestABoxBehindNATFindsARecoveryOnANewMachineByItsJoinAddress` in `internal/box`.

**Cost.** One dial in 4 s from each box that is cut off.
