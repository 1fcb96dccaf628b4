# undo-counts-twice-toward-a-quota: a version that an undo brought back takes room twice

**Found by** reading, while [the rules were mended](undo-has-a-rule-erase-a-kept-version.md).

**Showed.** In a unit test. At a full quota, the undo gets 507.

**Cause.** A repeat has its own copy of the bytes.

**Open.** A link would mend it. [Why none was built](../a-repeat-is-its-original.md).

**Test.** `TestARepeatTakesNoMoreOfAQuotaThanItsOriginal`, which is expected to fail.
