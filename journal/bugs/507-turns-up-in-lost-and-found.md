# 507-turns-up-in-lost-and-found: an upload that was refused for room was adopted

**Found by** the outside check.

**Showed.** Six were, each from a holder that was killed before it heard of the refusal.

**Cause.** Only a 4xx waited until every holder had heard, or the ledger had an entry.

**Fix.** A 507 does too, and is otherwise a 503.

**Test.** `TestAnUploadGetsNo507WhileAHolderHasMissedItsRefusalAndTheLedgerHasNoEntry`. The simulation now fails on the adoption of any refused upload.

**Cost.** An entry for each 507 that a holder misses.
