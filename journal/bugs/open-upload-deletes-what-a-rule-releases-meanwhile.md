# open-upload-deletes-what-a-rule-releases-meanwhile: what a rule erased during a passing shortage took the place of older trash

**Found by** an independent check.

**Cause.** A sealed upload counted against the trash's share, as a mistyped limit did. An open one had been left out already.

**Fix.** [The trash rule](../trash.md) sees only recorded versions, and measures an erasure against the room before a shortage.

**Test.** `TestWhatARuleErasesWhileAnUploadFillsTheBoxGoesToTheTrash`, `TestWhatARuleErasesUnderAMistypedLimitGoesToTheTrash` and `TestACopyThatArrivesBesideASealedUncommittedUploadDeletesNoTrash`.

**Cost.** None.
