# old-page-gets-the-new-headers: in a cut, an old release's page is sent with the next release's headers

**Found by** the outside check, seed 78038.

**Showed.** A box had heard of release 2, and could reach only release 1's page. It sent that, marked stale, with release 2's `_headers`. A policy that lists the new scripts would break the old page.

**Cause.** Headers come from the bucket's present rules, whichever version a read falls back on.

**Open.** No fix has been tried yet. To refuse such a page would take the site away in a cut, which the brief forbids. The catalogue has the rules of the release before, for a rollback,
but not the position from which they held, and nothing of earlier ones. With that position a read could be given the right rules, or else be refused.

**Test.** `TestKnownIssueAnOldPageThatIsServedInACutHasItsOwnHeaders` in `internal/frontend/web`, which is expected to fail.

**Cost.** None.
