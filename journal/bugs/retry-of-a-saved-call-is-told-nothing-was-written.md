# retry-of-a-saved-call-is-told-nothing-was-written: a saved call's retry got 409

**Found by** an independent check of the promises.

**Showed.** At a cut-off box, 6 of 20 retries were told that nothing was written.

**Cause.** Nothing had confirmed that the box, which lacked the receipt, was current.

**Fix.** Any refusal of a call with a key follows the leader's confirmation, or becomes 503. A first try that is still running elsewhere can't be known of.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** A round trip for each such refusal.
