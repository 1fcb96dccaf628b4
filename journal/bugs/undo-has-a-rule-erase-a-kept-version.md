# undo-has-a-rule-erase-a-kept-version: a rule erased a version that it should have kept

**Found by** an independent tester of clients.

**Showed.** With `retain --versions 3`, two versions and two mistakes that were undone by S3, the older version was erased.

**Cause.** The rule counted each repeat as a version of its own.

**Fix.** From format 7 a rule counts a file once, and keeps or erases all its numbers together. They also share their tags. [The options](../a-repeat-is-its-original.md).

**Test.** `TestARuleCountsARepeatAndItsOriginalAsOneVersion`, `TestARuleOfDaysKeepsEveryNumberOfAVersionThatAnUndoBroughtBack`, `TestARepeatAndItsOriginalHaveOneSetOfTags`.

**Cost.** Each number has its own bytes, so they count toward the quota for as long as the version is kept. Until an upgrade ends, an undo in a bucket that keeps a number of versions gets 409.
