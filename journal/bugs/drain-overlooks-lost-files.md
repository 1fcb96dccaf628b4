# drain-overlooks-lost-files: a box that had lost its files was said to have handed them on

**Found by** an independent check of the operator's tools.

**Showed.** A box came back with an empty disk, and was drained. The command said at once that it could be switched off, while 529 of 1,500 versions had two copies. Had the disk only been unmounted, with a last copy on it, nothing would have warned.

**Cause.** A drain went by the number of files on the floor, and not by the versions that the ledger names the box for.

**Fix.** Before it leaves, the box looks for the other copies of the versions that it lacks, as `fsck` does. It gives repair 10 s, and then refuses, and says why.
It counts all its own losses, and not just those among the 100 that a check lists.

**Test.** `TestABoxDoesNotLeaveWhileAVolumeThatItLacksMayHaveALastCopy` in `internal/box` fails without the fix. `TestABoxsOwnLossIsCountedBehindMoreOfOthersThanACheckLists` in `internal/custody/repair` is for the count.

**Cost.** Such a drain may have to be asked for again. A box that is named for a lost version can't be drained until that is released. A box that lacks nothing asks nobody.

**Attack.** An independent check saw both tests fail without the fix. On real boxes, a wiped box left only once all 400 versions had three copies elsewhere; the build before left 207 with two.
A box that was named for 120 lost versions was refused, with that count, and left once they were released. Files deleted under a running box were made good too. Nothing broke.
