# set-aside-charged-wrongly: a file that was set aside kept the charge that a sick disk gave it at the start

**Found by** an independent check of the fix for [unreadable-file-uncharged](unreadable-file-uncharged.md).

**Showed.** A box started while a set-aside file of 1,000 bytes could not be read. It was charged 256 MB, and still was once the disk had recovered.
If the folder could not be listed at the start, its files were never charged, counted or looked at again.

**Cause.** The folder was read in once, at the start. Afterwards the box only looked for what had gone from it.

**Fix.** One routine does both. It runs at the start and at each tidying, takes in what it doesn't know, and weighs again what it could not weigh.

**Test.** `TestAFileThatIsSetAsideIsChargedItsOwnSizeOnceThatCanBeRead` and `TestFilesThatAreSetAsideAreChargedOnceTheirFolderCanBeListed`
in `internal/custody/store`, which fail without the fix.

**Cost.** None.

**Attack.** An independent tester started a real box with a set-aside file that could not be read, and then with a folder that could not be listed. Within 15 s of each being mended the file was charged its own size, and within 15 s of its removal nothing.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
