# late-catch-up-hides-a-restore: restored voters that caught up in their seats made no cold start, and a lifted rule deleted files

**Found by** an independent check of [the cold start](recovery-resumes-a-lifted-retention.md), on the path that [another fix](restored-voters-never-get-a-leader.md) had opened.

**Showed.** The voters were backed up, and a power cut followed. They were put back, and started just before the ordinary boxes, from which they had all but the lifting of a rule. 19 of 19 versions were then on no disk.

**Cause.** They skipped from the backup's term. The entries that came later had a skip of their own, so the next leader's term was only one more than the last entry's. It might also have been one that the lost run had used.

**Fix.** A seat that was taken with no leader stays cold until a leader commits an entry in it. Whenever a cold seat starts from its replica, its term is a whole skip beyond the replica's.
The sign of a restore also counts as a cold start, if none came just before it. That is only a second guard, since the leader may apply a rule first.

**Test.** `TestARestoreIsAColdStartThoughTheVotersCatchUpInTheirSeats` in `internal/ledger`, which fails both ways without the fix. The known-issue test that the first fix removed was not wrong.
It is back as the plain `TestTheSignOfARestoreKeepsFilesThoughNoTermWasSkipped`, which fails without the second guard.

**Cost.** A cold voter that can follow the others' leader, but hears nothing from Raft, skips once more. That makes an election and a cold start when it is back in touch.
After a `chown`, releases are kept in doubt as after a power cut.

**Attack.** An independent check saw each test fail with its part undone. Three real voters, one of them on `3bf9247d`, had ten power cuts under load, with one voter behind, paused, cut off or giving the sign, or the others killed again.
Each had one election, or two where the voter was cut off, and none came later. No term was led twice, and all 4,435 acknowledged writes read back. It did not try a restore.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
