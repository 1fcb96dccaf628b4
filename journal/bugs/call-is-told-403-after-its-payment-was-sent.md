# call-is-told-403-after-its-payment-was-sent: a status said that a call had no effect, though it had paid

**Found by** an independent tester of guards and services.

**Showed.** A link's signer was revoked during the call's fetch. The rider got 403, and was told to ask for a new link.

**Cause.** Each refusal was passed on as it was, whether or not the call had sent anything.

**Fix.** Every refusal of a call that has sent passes `afterSending`. 409, 502, 504 and 507 stay, and say that a request was sent. Any other becomes 503.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`: "a call that has sent a request is never told that it had no effect".

**Cost.** None.
