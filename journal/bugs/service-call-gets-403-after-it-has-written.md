# service-call-gets-403-after-it-has-written: a saved call was refused

**Found by** an independent tester of services and private content.

**Showed.** A link that expired during a call gave 403, with the order saved. A revoked token's call committed.

**Cause.** The right was judged only before and after the call.

**Fix.** It is tested before each effect, and the token goes into the entry. A right that ends later gives 503. `sig` is no part of a retry's identity.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** A retry with a link, of a call from before the upgrade, gets 422.
