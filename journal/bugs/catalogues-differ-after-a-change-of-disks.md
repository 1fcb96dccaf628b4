# catalogues-differ-after-a-change-of-disks: a box that caught up refused publishes that the others had accepted

**Found by** [the outside check](../audits/judges-excuses.md), seed 132307. It was in no release.

**Showed.** Full disks were given more room, and two boxes then caught up. One deleted its floor copy of an acknowledged version. The other gave false 404s,
and acknowledged a conditional put that the rest refused, which was lost. Both took the voters' catalogue within a minute.

**Cause.** The rule that keeps room for a repair read the roster as it was before the batch of entries at hand. Boxes batch differently, so one entry had two results.

**Fix.** The rule reads the roster as of its own entry.

**Test.** `TestAPublishAfterAChangeOfDisksHasOneResultHoweverTheEntriesAreBatched` in `internal/ledger/catalog`.

**Cost.** The roster is rebuilt for each publish that follows a change of members in the same batch.
