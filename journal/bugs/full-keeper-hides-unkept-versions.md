# full-keeper-hides-unkept-versions: a keeper that heard nothing stayed in charge

**Found by** an independent tester of custody.

**Showed.** 26 of 200 versions got no second trusted copy, and none was counted as unkept.

**Cause.** A keeper whose ledger stood still answered surveys.

**Fix.** One that has been behind for 10 s is in charge of nothing, and is given no second copy.

**Test.** `TestOthersTakeChargeForATrustedHolderThatHearsNothingOfTheLedger`, in `internal/custody/keep`.

**Cost.** Two fields in a check.
