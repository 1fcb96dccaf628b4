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
