# repair-leaves-no-room-for-last-copies: third copies may fill disks of like size

**Found by** an audit of changed tests.

**Showed.** Once the repair of one dead box has used the reserve, a version that then loses two holders may find no room for a second copy. Publishes went on meanwhile, since dead boxes counted as room.

**Cause.** Only a disk that is much smaller than a copyset's holders kept a tenth for last copies, and copysets moved only whole.

**Fix.** Three parts are mended. Publishes get 503 once the boxes that answer could not hold everything, and after an hour a silent box counts as if it were revoked.
If not all third copies fit, they leave up to a tenth of every disk.
Last copies go one by one into room that no whole copyset fits.

**[A limit](../refuting-the-limits.md).** A repair that fits may still fill the disks. Keeping the tenth then too was tried: a full network stayed short for good after one death, which breaks the promise of repair.
The same bytes can't serve both, and a larger reserve only moves the edge by one death, since no third copy may be deleted.

**Test.** `TestADeadBoxCountsAsNoRoom`, `TestThirdCopiesLeaveRoomForLastOnesWhenNotAllOfThemFit` and `TestLastCopiesGoToASmallDiskOneByOneIfTheirCopysetIsLargerThanIt` pass.
What is left is **open**, and `TestKnownIssueALastCopyFindsRoomForASecondAfterAnEarlierRepair` is expected to fail.

**Cost.** With a third of the disks silent, publishes stop at two thirds full, and after an hour one disk sooner.
