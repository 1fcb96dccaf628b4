# trash-without-proof-is-kept-once: a file that a rule erased may be in only one trash

**Found by** an independent check.

**Showed.** A trusted holder that missed an erasure, which the ledger no longer lists, keeps its file and copies it to no other box.

**Cause.** It can't tell whether a rule or a publisher erased it.

**Open.** Copying it all the same would put bytes that a publisher erased back on boxes that had deleted them.

**Test.** `TestWhatARuleErasedIsCopiedAgainThoughTheLedgerHasForgottenWhoErasedWhat` is expected to fail.
