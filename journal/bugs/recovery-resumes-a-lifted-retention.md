# recovery-resumes-a-lifted-retention: a recovery brought back a rule that had been lifted, and it released versions at once

**Found by** an independent check.

**Showed.** `retain --versions 1` was set by mistake, and lifted before it had released anything. A forced recovery gave the lifting up. Within 10 s of the start, 19 of 20 versions were on no disk.

**Cause.** The new leader applied the rules at its first tick, before the operator could give any order again.

**Fix.** For an hour after a forced recovery, what a rule or an expiry releases from before it is kept in doubt, with its name. (It was set aside at first, which [filled a stream's disks](recovery-fills-the-disks-of-a-stream.md).) The guide's step 6 names both orders.
To hold the rules for that hour was tried first. It kept the versions readable, but made expiry later than is promised, and failed a test that has retention go on after a recovery.

That left out voters that are put back from a backup (19 of 20 versions were on no disk under a rule, and all 20 under an expiry), and a box that had seen no election since its upgrade.
So the hour now counts from any *cold start*, at which a voter sits with no leader to catch it up. No acknowledged entry can be lost without one, and the terms that such a voter skips
show it in the log, with no sign and no message. The leader looks for it again after its empty entry, since its first scan may come before it has applied its own election.
What holders know would not do: one that has seen a later head stops the voters anyway, and after images of every disk none has.

**Open.** The versions are still released, and their files go after 30 days, or when the floor needs their room. The kept history is one in which nobody lifted the rule, and there it must be obeyed.
To keep them for good was tried, and [refused publishes](recovery-fills-the-disks-of-a-stream.md).

**Test.** In `internal/ledger`, `TestARuleThatARecoveryMayHaveBroughtBackDeletesNoFileForAWhile`, `TestARuleThatARestoreBringsBackDeletesNoFile` and `TestARecoveryKeepsFilesThoughNoTenureWasKnown`
fail without the fix. The second puts three voters' files back, for a rule and for an expiry. The known-issue test that it replaced [was right, and is back](late-catch-up-hides-a-restore.md).
`TestAnElectionAndARollingRestartPutNoReleaseInDoubt` shows what does not count, and `TestKnownIssueAFileThatALiftedRuleReleasedIsKeptForGood` what is open.

**Cost.** The versions must be published again. Those that the rules rightly release in that hour are kept too, before demand copies ([in half of the room](power-cut-ends-demand-copies.md), if there is no sign), with a warning for each. That now also follows a power cut,
a restart of the only voter, and some restarts of a leader. Each has a small row, which goes after 60 days.
A release and the catalogue's summary each have one more field. A box on an earlier build passes over the first, and deletes its copy. A leader that was upgraded after the cold start knows nothing of it.

**Attack.** An independent check reran the case, and saw the test fail with the fix undone. Six real boxes, half of them on the build before or on `903b918`, went through a recovery, releases, lost ledgers, an election and the rest of the upgrade, and did not split. The versions that only earlier builds held were deleted.
**The fix caused recovery-fills-the-disks-of-a-stream:** a live stream under an expiry had three disks 58% full. After a recovery that gave nothing up, its expired segments were set aside and filled them. 105 of 240 publishes got 507 in two minutes, and they all worked again only once `set-aside/` was deleted. The build before refused none.
A later check, of cold starts, saw the restore's test fail with that part undone. Mixed builds went through power cuts, lost ledgers, a recovery, a downgrade and the upgrade, and did not split. On real boxes it found:
- late-catch-up-hides-a-restore. The backup was older than a power cut, and the voters caught up in their seats. The next term was one more than the last, and 19 of 19 versions were deleted, in two runs of two.
  So the known-issue test that was replaced was not wrong: voters can make an election with no skip. The new one was stricter in needing no sign, and lacked that case.
- power-cut-ends-demand-copies, which the fix caused. On disks 60% full, files in doubt took the rest. Twenty reads of 16 MB at each of six boxes moved 963 MB between them, and 63 MB on the build before.
- names-in-doubt-overrun-the-disk-limit. With 10,000 small files in doubt after a power cut, a box of 100 MB took 134 MB, since their names are not charged.
