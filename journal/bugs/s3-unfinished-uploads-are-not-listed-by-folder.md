# s3-unfinished-uploads-are-not-listed-by-folder: `mc ls --incomplete` got 501

**Found by** an independent check.

**Showed.** ListMultipartUploads with a delimiter got 501.

**Cause.** It was not built.

**Fix.** It shares `folderOf` with the other listings.

**Test.** `TestUnfinishedUploadsAreListedByFolderOnPagesOfAnySize`.

**Cost.** None.
