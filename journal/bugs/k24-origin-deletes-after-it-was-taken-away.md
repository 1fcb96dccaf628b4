# k24-origin-deletes-after-it-was-taken-away: a former origin's 404 deleted names

**Found by** an independent tester of the promises.

**Showed.** Of 7 names that were listed once the bucket had no origin, 2 were then deleted.

**Cause.** The leader went by the settings that it had applied, and not by those ahead in its log.

**Fix.** The catalogue refuses a fetch whose bucket has no origin, or another, at the entry's position.

**Test.** `TestFromFormat5AFetchIsRefusedOnceItsOriginHasBeenTakenAwayOrReplaced` in `internal/ledger/catalog`.

**Cost.** None.
