# deploy-that-renames-a-service-runs-a-retry-again: a retry was counted twice

**Found by** an independent check.

**Showed.** A site's rule led `/till/*` to `till-1.wasm`, and the next release's to `till-2.wasm`. A retry of the same request, with the same `Idempotency-Key`, wrote again.

**Cause.** A receipt was a hash of the module's name and the key, and the client had never named the module.

**Fix.** A call that a rule leads has its key in two scopes: the module, and the path as the client sent it. Its receipts, steps and leases are left in both, and a try heeds either.
One scope for the whole bucket was simpler, but would give 422 to a client that uses an order's number at two services. The path alone would forget the receipts that 0.3.0 left.

**Test.** `TestServicesThatWrite` in `lab/e2e/services`, "a retry is not run again by a module that a deploy has renamed".

**Cost.** Two more receipts for such a call. A path that a deploy leads to no service at all answers as it would any request.
