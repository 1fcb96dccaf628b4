# rotten-catalogue-panics: a box whose catalogue rotted stopped by a panic

**Found by** the outside check.

**Showed.** A panic in the log of a box with one flipped bit.

**Cause.** That was how the store kept a reader from going on without a row.

**Fix.** The box fetches the page from another by its hash, and goes on. If none gives it, it exits with one line and status 1.

**Test.** `TestRotUnderARunningStoreIsMendedFromAnotherWithNoStop`, `TestRotEndsTheProcess`.

**Cost.** Readers wait for the page.
