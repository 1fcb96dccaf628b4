# version-released-as-it-is-kept-is-held-nowhere: a rule's release could outrun the first kept copy

**Found by** an independent check of the fixes.

**Showed.** With no fault, twelve writers and `retain --versions 1`, 9 of 2,585 released versions were on no disk.

**Cause.** A copy that arrived after its record had gone was deleted, whoever had released it.

**Fix.** A keeper remembers why the latest versions went, and holds such a copy unless a publisher released it.

**Test.** `TestAVersionThatIsErasedAsItsFirstCopyIsKeptIsHeldOnlyIfARuleDidThat`.

**Cost.** About half a megabyte on a trusted box.
