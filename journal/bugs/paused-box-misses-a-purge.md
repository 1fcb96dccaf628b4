# paused-box-misses-a-purge: a box that had been paused or restarted served purged bytes as current

**Found by** an independent check of origins.

**Showed.** A box was stopped across a purge. 13 s later, 8 of 8 reads there got the purged bytes with no stale mark, and with a day's lifetime.

**Cause.** The box judged the record fresh by the ledger that it had, and caught up only as it read. It was then in touch, and nothing looked at the purges again.

**Fix.** A read looks again once it has its answer. If the box has meanwhile heard of a purge, of an overdue version or of the origin itself, it begins again. After three such tries the answer is marked stale.

**Test.** `TestABoxThatCatchesUpDuringAReadGoesByWhatItHasHeardOfTheOrigin` in `internal/read/origin`, which fails without the fix. On real boxes, 0 of 24 such reads now got the purged bytes.

**Cost.** Three more looks at the catalogue for each read in a bucket with an origin. A read that a purge overtakes is made twice.

**Attack.** Its test fails with the fix undone. An independent check read the change, and ran the case again on real boxes: none of 24 reads after a pause or a kill got the purged
bytes. It found nothing.
