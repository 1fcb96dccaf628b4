# stream-evicts-what-a-lifted-rule-released: a stream's expired segments pushed another bucket's files out of doubt

**Found by** an independent tester of the fix for [recovery-fills-the-disks-of-a-stream](recovery-fills-the-disks-of-a-stream.md), which caused it.

**Showed.** After a forced recovery, 19 small versions that a lifted rule had released were on no disk within 46 s. 48 MB of a stream's segments were still kept.

**Cause.** The oldest file in doubt made way first, whoever had filled the room.

**Fix.** The bucket that has most in doubt gives up its oldest. Files with no known name count as one bucket. The bucket that has most still loses files when the floor needs their room, as [the first bug](recovery-resumes-a-lifted-retention.md) records.

**Test.** `TestTheBucketThatHasMostInDoubtMakesWayFirst` in `internal/custody/store` fails without the fix. The case passes.

**Cost.** A start reads the note beside each file in doubt.

**Attack.** An independent check saw the test fail without the fix. In one run on real boxes all 19 versions were kept and named, and no segment was refused. It read the change, and found nothing.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
