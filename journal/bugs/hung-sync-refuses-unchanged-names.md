# hung-sync-refuses-unchanged-names: once a sync has taken 20 s, every read is refused

**Found by** an independent review of the design. [An earlier fix](slow-sync-refuses-unchanged-names.md) moved the limit from 2 s.

**Showed.** With its syncs held by `strace`, a box gives 503 for a name that has not changed.

**Cause.** Such a box is not cut off, so it owes the newest version, and it asks nobody whether it has that.

**First try.** `b227680a` served a name if a trusted box said that it had not changed. An independent tester then got two wrong answers where there had been refusals, so that was undone.
The word was about one name, and not about all that leads a URL to it. It missed a takedown under another spelling, and a host name that had since been given to a bucket.
A fix needs a trusted box to vouch for the whole request.

**Fix.** An excerpt does that. Such a box now waits a second for one, serves by it, and refuses all else. A name that has changed is still refused, since its excerpt must be synced first. So are listings and redirects.

**Test.** `TestKnownIssueABoxWhoseSyncsHangServesEveryNameAsItNowIs` in `lab/e2e/disks` requires that, and excuses only [the refusal of other names](hung-sync-refuses-changed-names.md).
