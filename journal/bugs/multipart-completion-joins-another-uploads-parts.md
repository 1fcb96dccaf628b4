# multipart-completion-joins-another-uploads-parts: a version had another upload's bytes

**Found by** an independent tester who followed earlier leads.

**Showed.** Four voters were put back from images in mid-upload, and the name was sent again. The first upload then completed with 16 MiB of the second's.

**Cause.** A piece's note had only its parts' numbers and sizes, and such voters give numbers again.

**Fix.** The note has each part's root, which its record must match. From format 7 the ledger also tests that the upload's staging holds each part.

**Test.** `TestAPartWhoseNumberNowHasOtherBytesIsNotJoined`, `TestALargeVersionCannotTakeAPartOfAnotherUploadOfItsName`.

**Cost.** One more search for each part, in the entry that commits a large version.
