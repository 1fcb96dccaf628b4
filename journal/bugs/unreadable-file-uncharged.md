# unreadable-file-uncharged: a box that started with unreadable floor files went past its disk's budget

**Found by** the simulation.

**Showed.** One seed of the simulation with sick disks had a box restart, and then hold 289,773 bytes of 250,000. Later changes moved that seed off the bug.

**Cause.** A file whose size can't be read was charged nothing until its record was found. One with no record, or that was set aside, never was.

**Fix.** It is charged as the largest object, until its record is found or it is removed.

**Test.** `TestAFileWhoseSizeCannotBeReadLeavesNoRoomThatMayNotBeThere` in `internal/custody/store`, which fails without the fix.

**Cost.** Each such file that has no record takes 256 MB of the budget, so a sick disk may refuse new copies until they are gone.

**Attack.** An independent check found [set-aside-charged-wrongly](set-aside-charged-wrongly.md).
