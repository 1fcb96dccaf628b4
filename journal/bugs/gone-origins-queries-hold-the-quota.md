# gone-origins-queries-hold-the-quota: answers to queries that nobody could read took a bucket's quota

**Found by** an independent check of the fixes.

**Showed.** A publish got 507, and the purge that it advised did not free them all.

**Cause.** Nothing tied them to their keys.

**Fix.** [The sweep releases](../gone-origins.md) each that does not update its key's file.

**Test.** `TestOnlyTheAnswersThatUpdateTheirKeysOutlastTheOrigin` and `TestAnAnswerThatOutlastsItsOriginGoesWithItsKeysFile` in `internal/ledger/catalog`.

**Cost.** An origin that is given back later is asked for them again.
