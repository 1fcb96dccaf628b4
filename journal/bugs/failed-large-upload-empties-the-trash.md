# failed-large-upload-empties-the-trash: a large upload that got 507 had deleted trash first

**Found by** an independent tester of large content.

**Showed.** A `put` that could not fit deleted files from every trash.

**Cause.** As in [broken-large-upload-empties-the-trash](broken-large-upload-empties-the-trash.md). Trash also made way for the kept copies and repairs of parts.

**Fix.** No trash goes for a part. One for which only the trash has room is refused before it is recorded.

**Test.** `lab/trashmodel`, and `TestTheTrashMakesNoWayForTheRepairOfAnUnfinishedUploadsPart`.

**Cost.** Two optional fields in a reservation and its answer.
