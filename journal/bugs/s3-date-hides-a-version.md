# s3-date-hides-a-version: If-Modified-Since got 304 for an object that had changed

**Found by** an independent tester of the clients and connectors, by reading. It was then shown on real boxes.

**Showed.** A client read a name's `Last-Modified` over S3, the name was published again, and `If-Modified-Since` got 304: 3
times of 4. With three boxes publishing one name, 6 of 75 versions had an earlier time than the one before.

**Cause.** A date is in whole seconds, and is stamped before the commit by the box that took the publish. So a newer version
may have the same date, or an earlier one.

**Fix.** A condition on a date also looks at the 64 versions before. `If-Modified-Since` gives no 304 for a date that one of
those has, or has passed. `If-Unmodified-Since` fails for such a date, unless it is the newest's own. The ledger's dates are
left alone, since boxes of two releases must apply an entry alike.

**Open.** `If-Unmodified-Since` passes for either of two versions of one second. The two requests are the same, so one could
be refused only by refusing every such read of the newer. An earlier version that has been released has no date to look at.

**Test.** `TestAnEarlierVersionsDateDoesNotPassForTheNewests` in `internal/frontend/s3`, which fails without the fix, and
`TestKnownIssueIfUnmodifiedSinceCannotTellTwoVersionsOfOneSecondApart`.

**Cost.** A version that shares its second with an earlier one is sent again to a client that revalidates by that date alone.

**Attack.** An independent tester revalidated by date on real boxes after 36 quick overwrites: at any of three boxes, across
a deletion, and in a bucket that keeps one version. None got a 304.
