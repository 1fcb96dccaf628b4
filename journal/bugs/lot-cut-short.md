# lot-cut-short: among nearly full boxes, a disputed version stayed on four

**Found by** reading the fix for [holder-sponsors-accomplices](holder-sponsors-accomplices.md).

**Showed.** In simulated time, with 25 of 30 boxes 95% full: two holders chose different stand-ins, and both copies were still there three minutes later.

**Cause.** Each stand-in asked only the first 12 boxes of the lot. If those were all too full for a move, neither came as far as the other.

**Fix.** It asks them all. The lot has 64 boxes and the rival names, however large the network is.

**Test.** `TestDisputedCopiesMeetThoughEveryOtherBoxIsNearlyFull` in `internal/custody/repair`.

**Cost.** More requests for one try, where boxes refuse.

**Attack.** An independent tester killed a holder among 16 ordinary boxes, 12 of them nearly full: all 40 versions came to rest on three, with no needless copy. That run
forced no dispute. The test fails without the fix.
