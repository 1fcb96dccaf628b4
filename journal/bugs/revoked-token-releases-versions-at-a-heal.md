# revoked-token-releases-versions-at-a-heal: a revoked token destroyed versions

**Found by** a review of the design, and then an independent tester on real processes.

**Showed.** A token that had been revoked for 12 s released 20 versions through a cut-off box, as the cut healed.

**Cause.** Each door judged the token by its own box's catalogue, and only orders were looked at again.

**Fix.** Every request names its caller in its context (`api/caller`), and one that names none changes nothing. The entry carries the token's ID, and the catalogue tests it at the entry's position (`catalog/gate.go`). A kind of entry with no row in the table of gates is refused.

**Test.** `TestNoRequestTakesEffectAfterItsTokensRevocation` and `TestEveryKindOfEntryHasAGateOrIsTheVotersOwn` in `internal/ledger/catalog`, and `lab/e2e/gate` for every route.

**Cost.** About 25 bytes an entry, and a look-up of the token at each box. It holds from format 5 on, so not during an upgrade.
