# revocations-take-the-last-trash: two quick revocations could take both copies of a trash file

**Found by** an independent reading.

**Cause.** `LastCopies` counted no trash.

**Fix.** A trusted box that answers counts the files that only it has, and offers them to the others. A silent one's can't be known.

**Test.** `TestTrashThatNoOtherBoxHasCountsAmongABoxsLastCopies`.

**Cost.** None.
