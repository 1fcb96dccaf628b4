# recovery-resumes-a-lifted-retention: a recovery brought back a rule that had been lifted, and it released versions at once

**Found by** an independent check.

**Showed.** `retain --versions 1` was set by mistake, and lifted before it had released anything. A forced recovery gave the lifting up. Within 10 s of the start, 19 of 20 versions were on no disk.

**Cause.** The new leader applied the rules at its first tick, before the operator could give any order again.

**Fix.** For an hour after a forced recovery, what a rule or an expiry releases from before it is kept in doubt, with its name. (It was set aside at first, which [filled a stream's disks](recovery-fills-the-disks-of-a-stream.md).) The guide's step 6 names both orders.
To hold the rules for that hour was tried first. It kept the versions readable, but made expiry later than is promised, and failed a test that has retention go on after a recovery.

**Open.** Voters that are put back from a backup give orders up too, and nothing is kept then: the leader's first scan may come before any sign of the restore, and an image leaves none.
By reading, nor is anything kept if the recovered box has seen no election since its upgrade from `903b918`, since the hour counts from the end of a tenure.

**Test.** `TestARuleThatARecoveryMayHaveBroughtBackDeletesNoFileForAWhile` in `internal/ledger`, which fails without the fix. The known-issue test after it shows what is open.

**Cost.** The versions are still released, and must be published again. Those that the rules rightly release in that hour are kept too, and each have a small row for good. All go after 30 days, or when the floor needs their room.
A release has one more field. A box on an earlier build passes over it, and deletes its copy.

**Attack.** An independent check reran the case, and saw the test fail with the fix undone. Six real boxes, half of them on the build before or on `903b918`, went through a recovery, releases, lost ledgers, an election and the rest of the upgrade, and did not split. The versions that only earlier builds held were deleted.
**The fix caused recovery-fills-the-disks-of-a-stream:** a live stream under an expiry had three disks 58% full. After a recovery that gave nothing up, its expired segments were set aside and filled them. 105 of 240 publishes got 507 in two minutes, and they all worked again only once `set-aside/` was deleted. The build before refused none.
