# trash-fills-its-ext4-folder: a large trash would fill its one folder

**Found by** following a lead of an independent tester of storage.

**Showed.** Only without the product: an ext4 folder refused a trash file's name after 6,375,186 of them, and after 107,262 with blocks of 1 KiB. What a rule erased would then have stayed on the floor.

**Cause.** A folder's index has two levels, and the trash knew only of bytes.

**Fix.** The trash's share of inodes is at most what the folder takes, with a quarter to spare.

**Test.** `TestAnExt4FolderIsGivenFewerNamesThanItHasBeenSeenToTake` and `TestTheTrashVerdictFreesEnoughOfBothAndDeletesNothingThatItCouldSpare`.

**Cost.** On ext4 the trash has at most 2.4 million files, even with `large_dir`, which `statfs` does not show.
