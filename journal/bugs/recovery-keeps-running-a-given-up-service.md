# recovery-keeps-running-a-given-up-service: a box went on running a version of a service that its ledger no longer had

**Found by** an independent tester of the operator's tools.

**Showed.** After a forced recovery, a box gave version 26 of a module to a read, and ran the given-up version 27, unmarked, for as long as it had callers. After the cure for two ledgers, it ran the other side's.

**Cause.** A compiled program was kept for any version with its number, or a lower one. What was known of modules was kept by number too.

**Fix.** Each call holds the program that is there against the record that it has chosen. One that is not that record's, and could pass for it, is dropped unless the catalogue has it, with the same hash.
What is known of modules is kept by the hash too.

**Test.** `TestAModuleThatARecoveryHasGivenUpIsNoLongerRun` and the test after it in `internal/service`, which fail without the fix. The tester's script passes, in both its forms.

**Cost.** One more look at the catalogue for each call while a new version compiles.

**Attack.** An independent tester read the change, and ran the first script again with one recovery. Neither found anything.
