# open-upload-lets-the-trash-block-repair: erased files outranked a saved version's third copy

**Found by** an independent tester of the rebuilt trash.

**Showed.** With a multipart upload open at a box, saved versions stayed on two copies, while it kept 150 MB of trash.

**Cause.** The trash made no way while anything unreadable was on the disk, and an upload can stay open for a day.

**Fix.** It makes way for a version that a census shows to be below its floor, whatever else is there. Moves and kept copies still wait.

**Still open.** The tester's script passed once with this, and then failed, with 4 to 6 of 30 versions on two copies. The cause of that is not known. It did not help to keep a part that has no room from counting against its copyset.

**Test.** `TestTheTrashMakesWayBesideAnOpenUploadForAVersionThatIsShortOfCopies`.

**Cost.** That box's oldest trash may go for want of room that an upload later gives back. Each such copy costs a census.
