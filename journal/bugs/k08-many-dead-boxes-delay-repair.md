# k08-many-dead-boxes-delay-repair: a large outage waited three minutes

**Found by** the list of known issues.

**Showed.** 120 s after 19 boxes died, no version with two copies had a third.

**Cause.** The wait was the only bound on the work.

**Fix.** Repair begins at the usual grace, at 50 MB and 25 copysets a second for the network.

**Test.** `TestInALargeOutageRepairBeginsAfterTheUsualGrace` and `TestInAnOutageOnlyLastCopiesAreAssignedFasterThanTheNetworksRate`, in `internal/custody/repair`.

**Cost.** A large cut of 30 s to three minutes now causes copying.
