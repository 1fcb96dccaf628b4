# duplicate-deleted-unread: of two files for one upload, one was deleted at the start without being read

**Found by** the independent reviews of `903b918`.

**Showed.** Found by reading. A backup that is copied into `floor/` may have the same upload under its other label, and be the only good copy.

**Cause.** The store kept whichever the folder listed first. It has no record at that point, and so no hash.

**Fix.** The second is set aside. Once the record is known, it is deleted only if the first hashes right, and takes its place if it does itself.

**Test.** `TestOfTwoFilesForOneUploadTheGoodOneStays` in `internal/custody/store`, which fails without the fix.

**Cost.** None.

**Attack.** An independent check read `load` and `Reinstate` for an order of failures that loses the good file, and found none. The test fails if the second file is deleted.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
