# private-alias-turns-public-once-the-origin-goes: a private name's fetched alias became public once its origin had gone

**Found by** an independent check of the fixes.

**Showed.** A stranger read `Data/s`, with `data/` writable.

**Cause.** Other spellings were private only while there was an origin.

**Fix.** They stay so.

**Test.** `TestAnAliasStaysPrivateOnceItsOriginIsGone` in `internal/object`.

**Cost.** So does a publisher's own `Data/`, in such a bucket.
