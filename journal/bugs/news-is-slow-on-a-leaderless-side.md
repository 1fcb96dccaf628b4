# news-is-slow-on-a-leaderless-side: news can take over 10 s to cross a side of a cut that has no leader

**Found by** an independent check of [the fourth promise's limits](../audits/changed-tests.md#the-fourth-promises-limits).

**Showed.** In simulated time, a cut left 36 ordinary sites in distant pairs. After 10 s, 10 to 13 of the 18 pairs had yet to share an entry that one of them had.

**Cause.** A box that has lost its parent asks the trusted boxes, six in a round, and one near site and one box at random. So it soon finds a publisher's box, unless there are over about fifty. It finds a far, ordinary one by chance.

**Open.** Asking a quarter of the network in each round was tried. In two runs, none and two of the pairs were late, for ten visits a round among 39 boxes. Among 4,000 it would be a thousand.
[No cheaper way can be sure of 10 s](lone-heal-is-noticed-late.md): neither of a pair can tell that it is not alone until one sends to the other, so every pair must be tried in that time.

**Test.** `TestKnownIssueNewsCrossesEverySideOfACutInTenSeconds` in `internal/ledger` is expected to fail.

**Cost.** None.
