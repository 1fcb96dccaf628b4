# end-of-upgrade-lets-an-s3-range-join-two-versions: a download that spanned an expiry and the end of an upgrade joined two versions

**Found by** an independent tester.

**Showed.** A bare later range got 206.

**Cause.** Format 4 keeps nothing of a forgotten name, and that was allowed for only until format 5 began.

**Fix.** A bucket that had forgotten any goes on refusing such ranges for a day.

**[A limit](../refuting-the-limits.md).** A download that is resumed later than that is not guarded. Nothing says which names those were, so the only other choice is to refuse all of them for good.

**Test.** `TestANameThatWasForgottenBeforeFormat5StillCounts` in `internal/ledger/catalog`.

**Cost.** Tools that send no `If-Match` can't download such a bucket's files in parts on that day.
