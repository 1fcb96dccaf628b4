# trash-goes-for-bytes-that-never-come: trash made way for a copy or a drain's file before its first byte

**Found by** an independent reading of [the deletions](../deletions.md).

**Cause.** Room was cleared before the fetch. A drain's file was also confirmed though it was past the share, and so was deleted a second later.

**Fix.** A copy that fits no other way is first fetched whole without being stored. Another box's trash is taken only if it fits the share.

**Test.** `TestTheTrashMakesWayForARepairOnlyOnceItsSourceHasSentEveryByte` and `TestADrainEndsOnlyIfTheTrashThatItHandsOnWillStay`.

**Cost.** Such a copy crosses the link twice. A drain is refused while no other box's trash has room for a file that only the leaving box has.
