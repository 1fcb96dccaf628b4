# lent-fallback-refuses-a-reload: in a cut, a box served a lent fallback at a route, and then refused the reload

**Found by** an independent check of the fix for [loan-forgotten-in-a-cut](loan-forgotten-in-a-cut.md), which caused it.

**Showed.** A box that was catching up was lent a site's new index, and was then cut off again. It served that index at a route. When the same client came back with its tag, its cookie
or `Tidewater-Min-Version`, it got 503, for as long as the cut lasted. Routes that had been read during the loan were spared.

**Cause.** The fallback comes from the loan, but of the route the box knows only what its catalogue says. What the client has seen of either name is merged into one bound, and that is beyond the catalogue.

**Fix.** The loan of a site's fallback, index or 404 page has a checksum of each of its names. A route that is not among them is no page.

**Open.** That leaves a site of over 2,048 names, a route that once was a page, and a rule's rewrite to another page. There, no rule at the borrower can mend it. Take two histories, in which release V changes the index. In one it also adds a page at the route.
The box was lent only the index, so it holds the same in both. In the first a client has been given the index at the route, and in the second it has been given the page, by another box.
Both have the same cookie and `Tidewater-Min-Version`, since a release's names share one version and are noted as one. The box must answer them alike,
and the index would take the second client back to before its page existed. So it refuses both, as the third promise says of a box that is behind its client.

A longer list only moves the limit, and the link that it crosses is thin.

**Test.** `TestALentFallbackIsServedAgainToTheClientThatSawIt` in `internal/read/delivery`, and `TestTheLoanOfAFallbackSaysWhichRoutesAreNoPages` in `internal/ledger`.
`TestALentFallbackIsServedAgainInASiteThatIsTooLargeToList` is expected to fail.

**Cost.** Up to 10 KB in such a loan, and a scan of as many names at the lender.

**Since.** Loans are gone, and with them the tests above. A request is [resolved by one excerpt](../one-resolution.md), which has the route's own names, whatever the site's size. A route that was not read before the cut gets the box's own fallback, or 503 if its client has seen the newer. `lab/doors` tests it.
