# taken-down-aliases-return-once-the-origin-goes: a removed file came back by its aliases once its origin had gone

**Found by** an independent check of the fixes.

**Showed.** `//`, `+` and a `;parameter` went from 404 to the old bytes.

**Cause.** Aliases were hidden only while there was an origin.

**Fix.** So they are for whatever it has left.

**Test.** `TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack` in `lab/e2e/buckets`.

**Cost.** None.
