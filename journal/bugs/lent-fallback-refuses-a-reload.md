# lent-fallback-refuses-a-reload: in a cut, a box served a lent fallback at a route, and then refused the reload

**Found by** an independent check of the fix for [loan-forgotten-in-a-cut](loan-forgotten-in-a-cut.md), which caused it.

**Showed.** A box that was catching up was lent a site's new index, and was then cut off again. It served that index at a route. When the same client came back with its tag, its cookie
or `Tidewater-Min-Version`, it got 503, for as long as the cut lasted. Routes that had been read during the loan were spared.

**Cause.** The fallback comes from the loan, but of the route the box knows only what its catalogue says. What the client has seen of either name is merged into one bound, and that is beyond the catalogue.

**Open.** No fix has been built yet. Letting through a bound that equals the lent fallback's version is not safe: it is the highest of several, and may hide a page that the client has seen
at that route and the box lacks. The query must carry the route's bound apart from the fallback's. The fix that caused this stays, since it ended a wrong answer.

**Test.** `TestKnownIssueALentFallbackIsServedAgainToTheClientThatSawIt` in `internal/read/delivery` is expected to fail.

**Cost.** None.
