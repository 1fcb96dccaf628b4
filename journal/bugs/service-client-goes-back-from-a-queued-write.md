# service-client-goes-back-from-a-queued-write: a client went back from a queued write

**Found by** an independent tester of services and private content.

**Showed.** It was shown `new`, and then a kept `old`.

**Cause.** A queued write has no version to note.

**Fix.** A call that only reads is run again once the write has committed.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** One more run.
