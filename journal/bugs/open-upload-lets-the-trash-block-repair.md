# open-upload-lets-the-trash-block-repair: erased files outranked a saved version's third copy

**Found by** an independent tester of the rebuilt trash.

**Showed.** With a multipart upload open at a box, saved versions stayed on two copies, while it kept 150 MB of trash.

**Cause.** The trash made no way while anything unreadable was on the disk, and an upload can stay open for a day.

**Fix.** It makes way for a version that a census shows to be below its floor, whatever else is there. Moves and kept copies still wait.

**A second cause.** The script still failed, and the trash was blamed, wrongly. Two of the upload's own parts had no room, and each try at one was paid for as 11 s of the box's paced copying.
So the saved versions seldom got a turn. A copy that finds no room now gives its turn back. The script then passed three times of three.

**Test.** `TestTheTrashMakesWayBesideAnOpenUploadForAVersionThatIsShortOfCopies`, and `TestCopiesThatFindNoRoomTakeNoTurnsFromThoseThatDo`, which failed ten times of ten without the second fix.

**Cost.** That box's oldest trash may go for want of room that an upload later gives back. Each such copy costs a census.
