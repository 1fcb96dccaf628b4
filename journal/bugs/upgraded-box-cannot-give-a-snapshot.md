# upgraded-box-cannot-give-a-snapshot: a box from format 3 had no signed checkpoint to give

**Found by** reading the code.

**Showed.** A site-mate behind a cut could get no snapshot from it.

**Cause.** Its catalogue differed from the trusted boxes', so their seal did not fit it.

**Fix.** It [takes the attested catalogue](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md).

**Test.** `TestAnOrdinaryBoxWhoseCatalogueDifferedGivesASnapshotInACut` in `internal/ledger`.

**Cost.** None of its own.
