# s3-date-hides-a-version: If-Modified-Since got 304 for an object that had changed

**Found by** an independent tester of the clients and connectors, by reading. It was then shown on real boxes.

**Showed.** A client read a name's `Last-Modified` over S3, the name was published again, and `If-Modified-Since` got 304: 3
times of 4. With three boxes publishing one name, 6 of 75 versions had an earlier time than the one before.

**Cause.** A date is in whole seconds, and is stamped before the commit by the box that took the publish. So a newer version
may have the same date, or an earlier one.

**Fix.** A condition on a date also looks at the 64 versions before. `If-Modified-Since` gives no 304 for a date that one of
those has, or has passed. `If-Unmodified-Since` fails for such a date, unless it is the newest's own. The ledger's dates are
left alone, since boxes of two releases must apply an entry alike.

Two ways were left, and were mended later. `If-Unmodified-Since` passed for either of two versions of one second, and an
earlier version that had been released had no date to look at. The two requests are the same, so now neither condition takes
a version's own date for proof if an earlier one has it too, or if the version before has been released.

A `Last-Modified` that is moved on a second for each such version was considered. It would move back when those are
released, to a date that one of them had shown.

A released version may also have had a later date than the newest, if the newest's commit came late. It is taken to have had any date up to a minute later,
which is a write's 20 s and the 30 s by which two boxes' dates may differ.

**Test.** `TestAnEarlierVersionsDateDoesNotPassForTheNewests` and `TestNorDoesThatOfAVersionThatHasBeenReleased` in
`internal/frontend/s3`, which fail without the fixes.

**Cost.** Such a version is sent again to a client that revalidates by its date alone, and gives 412 to one that sends that
date in `If-Unmodified-Since`. In a bucket that keeps one version, that is every name that has been overwritten. The `ETag` serves both.

**Attack.** An independent tester revalidated by date on real boxes after 36 quick overwrites: at any of three boxes, across
a deletion, and in a bucket that keeps one version. None got a 304.

**Attack.** An independent tester later overwrote a name 30 times more, at once after reading its date, and released the earlier version in half of those.
`If-Modified-Since` got 200 and `If-Unmodified-Since` 412 every time.

**Attack.** An independent tester then made publishes commit 7 s late on real boxes, and released the version that had been read meanwhile. With one late publish the
conditions held. With two they [did not](s3-date-hides-behind-a-kept-version.md).
