# publish-hides-a-gone-origins-key-with-a-plus: publishing `a b` hid a fetched `a+b`

**Found by** an independent check of the fixes.

**Showed.** Once the origin was gone, a listed file was 404.

**Cause.** What an origin might take the URL for was applied to the key's own record.

**Fix.** It bears only on that URL's own answer, and not if that has the key's bytes.

**Test.** `TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack` in `lab/e2e/buckets`.

**Cost.** None.
