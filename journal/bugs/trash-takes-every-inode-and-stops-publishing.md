# trash-takes-every-inode-and-stops-publishing: a feed under a rule stopped all publishing, with no fault

**Found by** an independent tester of storage.

**Showed.** Every publish got 507, with 62% of the disk free.

**Cause.** The share counted only bytes, and a trash file takes two inodes.

**Fix.** The trash has half of the spare inodes too.

**Test.** `lab/trashmodel`, in the seeds with few inodes.

**Cost.** One more `statfs` a second on a trusted box.
