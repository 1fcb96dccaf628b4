# s3-date-hides-behind-a-kept-version: a released version's date passed for the newest's, if another was kept between them

**Found by** an independent tester of the fix for [s3-date-hides-a-version](s3-date-hides-a-version.md), which left it.

**Showed.** Two publishes committed 6 s late, after a third that had been read. That one was released. Its date then got 304, and a range of the new bytes.

**Cause.** Only a gap just below the newest version was taken to hide a date.

**Fix.** So is a gap below any version that is looked at.

**Test.** `TestNorThatOfOneReleasedBehindAVersionThatIsKept` in `internal/frontend/s3`, which fails without the fix. The case passes.

**Cost.** Under a retention rule, a name whose kept versions all came within a minute can't be revalidated by its date.

**Attack.** Its test fails with the fix undone. On real boxes, an independent check published three versions in a rush, released none, either or both of the first two, and sent the
first's date in each kind of condition. None of 20 names gave 304 or a range. It made no commit late, and found nothing.
