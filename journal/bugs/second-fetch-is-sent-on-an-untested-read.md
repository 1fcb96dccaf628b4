# second-fetch-is-sent-on-an-untested-read: a charge was sent for a sold seat

**Found by** an independent tester of services and private content.

**Showed.** Only a call's first POST followed a test of its reads.

**Cause.** The test was skipped once anything had been sent.

**Fix.** Each unsafe request follows a fresh confirmation and test.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** A round trip to the leader for each.
