# recovery-commits-a-publish-with-no-bytes: a forced recovery committed publishes whose bytes were gone, and retention then deleted the last good versions

**Found by** an independent tester of the operator's tools.

**Showed.** The leader was cut off under load. The other voters went on, and the holders deleted the uploads that it never committed. Those voters were lost, and the recovery was made on the old leader.
36 to 66 of 128 names then had a newest version with no bytes. With `retain --versions 1` their acknowledged versions were released too.

**Cause.** A recovery [commits what a seat's log has](recovery-gives-a-number-twice.md), since any of it may have been acknowledged. And retention takes any newer version for a reason to release an older.

**Fix.** Holders now [keep an upload that an election cut short](backup-takes-a-publish-for-failed.md), which alone makes the case pass. And a recovery records which versions it salvaged.
While one of those is a name's newest, the bucket's rule releases nothing of that name.
A publish that got 503, and that a later leader called off, still lost its bytes at once: 20 of 32 such names gave 503 after a recovery. Its holders now keep it in doubt, and all 32 were read.

**Open.** Two kinds of version still come back with no bytes. Readers get the one before, marked stale, and nothing that was owed is lost.
One is a publish that a later leader refused to its client's face, as with 412. To keep its bytes would be to serve what was promised never to be published, which is worse.
The other is any version that the lost history went on to release, salvaged or not. To keep those would be to free no disk at any release.
Nor can the recovery leave them out, or take them back later. The seat's disk is the same as if the publish had been acknowledged. Holders that have no file are the same as holders whose disks
were lost with the voters'. To take the version back on their word would serve an older one as the newest, unmarked, and hide a real loss.

**Test.** `TestAPublishThatARecoverySalvagedPushesOutNoEarlierVersion` in `internal/ledger` and `TestAPublishThatALaterLeaderCalledOffIsKeptInDoubt` in `internal/custody/publish`, which fail without the fix.
`TestKnownIssueARecoveryCommitsNoPublishThatWasCalledOff` is expected to fail.

**Cost.** One more entry in such a recovery. Those names keep their old versions until they are next published.
An outage of the leader leaves up to 64 more files in doubt for each box that took publishes. The message that calls an upload off has one more field. An earlier build passes over it, and deletes its copy.

**Attack.** An independent tester ran the case twice, and every name was readable. With the files in doubt deleted first, 42 names in one run of two gave the version before, marked stale, and none lost its acknowledged bytes. But older versions that the lost voters had released now stay in the catalogue, so `status` reported 97 to 244 versions as lost in all four runs.
A later check saw the test of called-off publishes fail with that part undone. It ran that case once on real boxes with 128 writers, which is twice what a box aborts at once, and all 128 names gave their own bytes. It did not try mixed builds.
