# held-files-rot-unseen: what a rule released was not scrubbed, nor copied by a keeper that had missed the release

**Found by** an independent check of the deletions.

**Showed.** A held file that had rotted still counted as one of the two. So did one with no note, and if the other was then lost, no second was made.

**Cause.** Nothing recorded a held file's hash. A keeper that missed a release can't tell it from a publisher's, which must not be spread.

**Fix.** The note has the root, held files are scrubbed, and a copy is checked as it arrives. A file counts only if it is undamaged, and its note says that a rule released it. A keeper that has such a one
replaces the others. A keeper that remembers the release, as it does the last 4,096 since its start, takes a file that has no note, and gives it one. [If none does, it stays single](release-that-no-keeper-remembers-is-held-once.md).

**Test.** `TestATrashFileThatRotsIsReplacedFromTheOther` and `TestATrustedHolderThatMissedARulesReleaseHasItsFileCopiedAgainWhenTheOtherIsLost`.

**Cost.** A keeper reads up to 2 MB/s more. One that missed releases is sent those files again. Files that were held by 0.2.0 have no root, so only their read errors are found.
