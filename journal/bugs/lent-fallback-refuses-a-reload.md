# lent-fallback-refuses-a-reload: in a cut, a box served a lent fallback at a route, and then refused the reload

**Found by** an independent check of the fix for [loan-forgotten-in-a-cut](loan-forgotten-in-a-cut.md), which caused it.

**Showed.** A box that was catching up was lent a site's new index, and was then cut off again. It served that index at a route. When the same client came back with its tag, its cookie
or `Tidewater-Min-Version`, it got 503, for as long as the cut lasted. Routes that had been read during the loan were spared.

**Cause.** The fallback comes from the loan, but of the route the box knows only what its catalogue says. What the client has seen of either name is merged into one bound, and that is beyond the catalogue.

**Open.** For a site that is deployed in releases, no rule at the borrower can mend it. Take two histories, in which release V changes the index. In one it also adds a page at the route.
The box was lent only the index, so it holds the same in both. In the first a client has been given the index at the route, and in the second it has been given the page, by another box.
Both have the same cookie and `Tidewater-Min-Version`, since a release's names share one version and are noted as one. The box must answer them alike,
and the index would take the second client back to before its page existed. So it refuses both, as the third promise says of a box that is behind its client.

Two things could still be done, and neither has been tried. A loan could list the names that its bucket has gained, which has no bound and costs the lender a scan of the bucket.
And an index that was published by itself shares its version with no page, so there the query could carry the route's bound apart from the fallback's.
The fix that caused this stays, since it ended a wrong answer.

**Test.** `TestKnownIssueALentFallbackIsServedAgainToTheClientThatSawIt` in `internal/read/delivery` is expected to fail.

**Cost.** None.
