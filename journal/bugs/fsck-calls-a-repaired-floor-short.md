# fsck-calls-a-repaired-floor-short: `fsck` said "below floor" of versions that had three copies

**Found by** an independent check.

**Showed.** After a box was lost and its copies were made again, `fsck` at the other holders counted some versions as below their floor, for 10 s and at times 45 s. Each had three good files.

**Cause.** The check used the count by which a holder repairs. That leaves out a stand-in that another ordinary holder chose, until this one has had its turn and
[seconded](../../docs/design/copysets.md) it. The count is right, since the other holder may be a thief. The word for it was wrong.

**Fix.** Where the count is short, the check also asks the boxes that it leaves out. If the floor is whole with them, the version is *unconfirmed*, which has its own column, message and field.
`fsck` still fails until the holder has confirmed it, so a thief and its accomplice can't make it pass.

**Test.** `TestACheckTellsARepairThatIsYetToBeSecondedFromAShortFloor` in `internal/custody/repair`.

**Cost.** One more round of questions for each version that seems short, and a new field, `unconfirmed`. An older command doesn't know the field, and passes.

**Attack.** An independent check compared `fsck` at each real box with the disks, during a repair and after a second box was killed, seven times in all.
No box counted fewer below the floor than the disks had short, and the command failed while some were short and some unconfirmed. It tried no thief.
