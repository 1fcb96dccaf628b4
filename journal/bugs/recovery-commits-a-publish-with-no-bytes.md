# recovery-commits-a-publish-with-no-bytes: a forced recovery committed publishes whose bytes were gone, and retention then deleted the last good versions

**Found by** an independent tester of the operator's tools.

**Showed.** The leader was cut off under load. The other voters went on, and the holders deleted the uploads that it never committed. Those voters were lost, and the recovery was made on the old leader.
36 to 66 of 128 names then had a newest version with no bytes. With `retain --versions 1` their acknowledged versions were released too.

**Cause.** A recovery [commits what a seat's log has](recovery-gives-a-number-twice.md), since any of it may have been acknowledged. And retention takes any newer version for a reason to release an older.

**Fix.** Holders now [keep an upload that an election cut short](backup-takes-a-publish-for-failed.md), which alone makes the case pass. And a recovery records which versions it salvaged.
While one of those is a name's newest, the bucket's rule releases nothing of that name.

**Open.** A publish that a later leader refused, or was asked to call off, has lost its bytes at once. It still becomes its name's newest version, and readers get the one before, marked stale. Nothing is lost.
The seat's disk is the same as if that publish had been acknowledged, so the recovery can't drop the one without giving up the other. Asking the holders afterwards, and taking the version back, has not been built: no entry
takes a version away without leaving a deletion.

**Test.** `TestAPublishThatARecoverySalvagedPushesOutNoEarlierVersion` in `internal/ledger`, which fails without the fix. `TestKnownIssueARecoveryCommitsNoPublishThatWasCalledOff` is expected to fail.

**Cost.** One more entry in such a recovery. Those names keep their old versions until they are next published.

**Attack.** An independent tester ran the case twice, and every name was readable. With the files in doubt deleted first, 42 names in one run of two gave the version before, marked stale, and none lost its acknowledged bytes. But older versions that the lost voters had released now stay in the catalogue, so `status` reported 97 to 244 versions as lost in all four runs.
