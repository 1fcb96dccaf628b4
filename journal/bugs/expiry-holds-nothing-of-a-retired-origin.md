# expiry-holds-nothing-of-a-retired-origin: an expiry deleted every copy of files that had outlasted their origin

**Found by** an independent check.

**Cause.** Any record that came from an origin was taken to be replaceable, for the trash and for the trusted copies.

**Fix.** `canFetchAgain`, which both use, also asks whether the bucket still has an origin.

**Test.** `TestAFetchedObjectGoesToTheTrashOnlyOnceItsBucketHasNoOrigin`.

**Cost.** None.
