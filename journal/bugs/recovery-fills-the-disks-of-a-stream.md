# recovery-fills-the-disks-of-a-stream: after a recovery a stream's expired segments were set aside, and publishes were refused

**Found by** an independent check of the fix for [recovery-resumes-a-lifted-retention](recovery-resumes-a-lifted-retention.md), which caused it.

**Showed.** Three boxes of 130 MB held 93 MB of a stream with a 30 s expiry. After a forced recovery that gave nothing up, each set 93 MB aside,
and 73 of 120 segments got 507 in the second minute. Only deleting `set-aside/` ended that.

**Cause.** For an hour, all that a rule released from before the recovery was set aside, where it is charged to the floor for good. Most such releases are right.

**Fix.** Those files are kept in doubt: they make way for the floor, and go after 30 days. A file in doubt now has its name beside it.
That holds even if the recovery cut the ticket short, as it does for every recent segment. A copy that another history gave is still set aside.

**Test.** `TestAFileThatARuleReleasesJustAfterARecoveryIsOnlyInDoubt` in `internal/ledger` and `TestTheNameOfAFileInDoubtGoesWhereTheFileGoes` in `internal/custody/store`, which fail without the fix.
The earlier bug's two tests now look for the new row, and the store's `mustDoubt` passes a record.

**Cost.** A version that a lifted rule releases is lost if the floor needs its room, or the operator doesn't copy it out in 30 days, and `status` doesn't point to it.
Until then these files come before demand copies, and older files in doubt make way before them. The catalogue has a new kind of row, `spared/`.
[Deployed files](given-up-deploy-loses-a-reused-file.md) are still set aside, since they may be a given-up deploy's, so a site that nearly fills its disks can need them deleted by hand.

**Attack.** An independent check reran the case, in which all 240 segments were then accepted, and saw both tests fail with their parts undone. On three real boxes, 19 versions that a lifted rule released stayed in doubt, with their names, through two kills of every box, a lost ledger and a second recovery.
**The fix caused stream-evicts-what-a-lifted-rule-released:** beside a stream that had the disks 58% full, all 19 were deleted within 46 s of the recovery, in two runs of two. The oldest files make way first, so their 57 KB went while 48 MB of expired segments stayed. The build before kept all 19, and refused 54 of 120 segments.
The changed tests are right to look for the new row, and the first still fails if nothing is kept. It no longer checks that the other releases have no `claimed/` row.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
