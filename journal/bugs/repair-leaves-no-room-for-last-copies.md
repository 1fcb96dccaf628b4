# repair-leaves-no-room-for-last-copies: third copies may fill disks of like size

**Found by** an audit of changed tests.

**Showed.** Once the repair of one dead box has used the reserve, a version that then loses two holders may find no room for a second copy.

**Cause.** Only a disk that is much smaller than a copyset's holders keeps a tenth for last copies.

**Open.** Nothing was tried. To keep a tenth of every disk would leave a full network short after one box's death, unless publishes also stopped that much sooner.

**Test.** `TestThirdCopiesLeaveRoomForLastOnesOnDisksOfLikeSize`, in `internal/custody/rules`, is expected to fail.
