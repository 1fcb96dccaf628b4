# chown-after-a-power-cut-fills-the-disks: a `chown` after a power cut had a whole release set aside, and deploys were refused

**Found by** an independent check of [the fix](given-up-deploy-loses-a-reused-file.md) that caused it.

**Showed.** Three boxes of 160 MB had a site of 60 MB. After a power cut and a deploy, one box's credentials were given a `chown`. Every box set the old release aside for good, and each later deploy was refused for want of room.

**Cause.** The old release was in doubt for the cold start, and any later sign of a restore made that final. But a box that comes back under a leader can have cost the history nothing.

**Fix.** A box that has been put back, and has taken its seat with no leader in the same run, says so by the setting `restored`. Only that sets such files aside. Otherwise they stay in doubt, and make way for the floor.

**Test.** `TestASignFromABoxThatCameBackUnderALeaderSetsNoOldReleaseAside` in `internal/ledger`, which fails without the fix.

**Cost.** One more setting, and one more field in a doubt's row. A sign that is given late, after a restore from images, leaves such files in doubt.
A `chown` or a move of the only voter, or of one while most are down, is just what a restore looks like, so it still has them set aside. To lose a deployed file would be worse: `status` names those that are set aside, and they can be deleted.

**Attack.** An independent check saw the test fail with the fix undone. Three real boxes were stopped or killed in turn, given a `chown` and started at once, 27 times in three runs, and often as the leader.
Nothing was set aside, and every later deploy worked. Those networks were young, and put no release in doubt, so this did not try the fix itself.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
