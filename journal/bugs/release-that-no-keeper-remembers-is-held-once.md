# release-that-no-keeper-remembers-is-held-once: a file is not copied again if nobody can say that a rule released it

**Found by** the developer of [the scrub of held files](held-files-rot-unseen.md).

**Showed.** Every keeper missed a rule's release, and one of the two lost its file. The other kept its own, and no second was made.

**Cause.** The catalogue keeps nothing of a released version.

**Open.** Copying every such file would spread what publishers have taken down. The catalogue would have to list 30 days of releases.

**Test.** `TestWhatARuleReleasedIsCopiedAgainThoughNoTrustedHolderRemembersTheRelease` is expected to fail.

**Cost.** None.

**Since considered,** and not built. A bounded list of what rules erased would cover two minutes of a fast stream, and cost every box a write for each expiry. A list of what publishers erased is small,
but most floor files don't show that they were ever committed, so it would spread failed uploads too. It needs rows for the trash in the ledger.
