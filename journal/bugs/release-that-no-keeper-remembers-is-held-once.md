# release-that-no-keeper-remembers-is-held-once: a file is not copied again if nobody can say that a rule released it

**Found by** the developer of [the scrub of held files](held-files-rot-unseen.md).

**Showed.** Every keeper missed a rule's release, and one of the two lost its file. The other kept its own, and no second was made.

**Cause.** The catalogue keeps nothing of a released version.

**Fix.** The ledger lists [the other ends of an upload](../trash.md#what-a-holder-missed), which are few. A file that is not among those is copied to a second site.

**Test.** `TestWhatARuleReleasedIsCopiedAgainThoughNoTrustedHolderRemembersTheRelease`, `TestTheCatalogueListsEveryEndOfAnUploadButARules`.

**Cost.** Two rows for each publisher's erasure, up to 65,536 of them, and none for a publish or an expiry. A version from before format 6, or older than one whose row has gone, is still held once.
That needs every trusted box to have missed its erasure, or lost its note.
