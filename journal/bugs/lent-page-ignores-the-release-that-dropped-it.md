# lent-page-ignores-the-release-that-dropped-it: a box that answered by loans took a client back to a dropped page

**Found by** an independent tester.

**Showed.** `help/index.html` had become `help.html`, or the reverse. A client with cookies got the old one, marked stale.

**Cause.** A loan satisfied the client's bound, but the borrower chose between the two by its own old release.

**Fix.** While a site has both, a loan of either counts only at that file's own path, and a change of either changes a trusted box's opinion of the other.

**Test.** `TestAPageThatSharesItsURLWithAnotherIsLentAsSuch` in `internal/ledger`.

**Cost.** A box that is far behind has only its own version at such a clean URL until it catches up, and refuses a client that has seen a later one.
