# old-page-gets-the-new-headers: in a cut, an old release's page is sent with the next release's headers

**Found by** the outside check, seed 78038.

**Showed.** A box had heard of release 2, and could reach only release 1's page. It sent that, marked stale, with release 2's `_headers`. A policy that lists the new scripts would break the old page.

**Cause.** Headers come from the bucket's present rules, whichever version a read falls back on.

**Fix.** A release that changes the rules leaves the old `_headers` in the catalogue, with the releases between which they held. A release's file that stands in for a later version
is sent with its own release's, and with the tag that it had then. So it is as a fallback, as `404.html` and by a signed path. If those headers are no longer known, it is refused.
A file that was published by hand belongs to no release, and gets the present ones.

**Test.** `TestAnOldPageThatIsServedInACutHasItsOwnHeaders` and the three after it in `internal/frontend/web`, which fail without the fix, and
`TestTheHeadersOfEarlierReleasesAreKnownUntilTheRulesHaveChangedManyTimes` in `internal/ledger/catalog`. The first replaces the test that was expected to fail, whose page was no release's.
On real boxes, a cut-off one served pages of four releases, each with its own headers.

**Cost.** Up to 32 rows in the catalogue for a bucket, of a kind that earlier builds ignore. An old page is refused in a cut if the rules have changed more than 32 times since, or if
the box applied that change with an earlier build. If such a change took all the rules away, it left no trace, and the old page goes without its headers.

**Attack.** Its tests fail with the fix undone. On real boxes, an independent check read old pages in a cut after a rollback, plain, by range, asking for gzip, through a rewrite, and
after a restart. All 24 such answers had their own release's headers, and revalidated. A page that a release has dropped still gets the new ones, with no cut
(`dropped-page-gets-the-new-headers`), which was left: that page is current, and the rules in force are the present release's. The new test is stricter than the one that it replaced, whose page was no release's.
