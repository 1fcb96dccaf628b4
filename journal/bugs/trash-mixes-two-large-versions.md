# trash-mixes-two-large-versions: nothing said which parts made which version

**Found by** an independent tester of large content.

**Showed.** Two overlapping uploads of a name were erased, and no join of their files gave either.

**Cause.** A part's note was made from its own record.

**Fix.** The erasing `Change` carries the parts, and each note has the version's number, length, date and type.

**Test.** `lab/trashmodel`, and `TestALargeVersionsErasureTellsOfAllItsPartsAtOnce`.

**Cost.** None. Notes that 0.4.0 wrote stay as they are.
