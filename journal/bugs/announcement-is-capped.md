# announcement-is-capped: a box with over 16,384 unnamed copies tells readers of only the newest

**Found by** the independent reviews of `903b918`.

**Showed.** By reading, and in the test below. It takes a cut with no leader that lasts while one box is given so many copies, and then the
loss of every named holder in reach. A box that has no copy then can't find an older one of those versions, and refuses it or serves an earlier one, marked stale.

**Cause.** Every box keeps every announcement, so one box's is limited to 150 KB.

**Fix.** A box announces copysets, each of up to 4,096 versions. The list is still bounded, at 16,384 of them, which is hundreds of full disks. See [copysets](../copysets.md).

**Test.** It went with the flooded board. [Only holders are told now](../beats.md#no-flooded-board), each of its own copysets.
