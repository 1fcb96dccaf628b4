# hung-sync-refuses-changed-names: a box whose syncs hang refuses what has changed, though it is in touch

**Found by** an independent review of the known limits.

**Showed.** With its syncs held, it gives 503 for a name that was replaced, deleted or never published, and for listings and redirects.

**Cause.** Such a name's excerpt must be synced before it is used. [Unchanged names](hung-sync-refuses-unchanged-names.md) need no sync. A site-mate could answer.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueABoxWhoseSyncsHangServesEveryNameAsItNowIs` in `lab/e2e/disks` is expected to fail.
