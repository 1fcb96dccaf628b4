# board-cost-flake: a test of announcements' cost failed now and then

**Found by** CI.

**Showed.** `TestAChangeCostsLittleMoreOnAFullBoardAndAgreementNothing` once measured 574 bytes among 100 announcements and
1,778 among 1,000, where twice as much is allowed. Run alone it gave 574 and 916, 200 times of 200.

**Cause.** The test's. `Announce` only wakes the goroutine that signs. If the test's first poll beat it, only the announcer
pushed; if not, both boxes saw that their digests differed, and both pushed. The failed run compared one of each.

**Fix.** The test lets the signing finish before it polls, so both figures are of the dearer case. Its limit is unchanged.

**Test.** The same one. It now gives 1,094 and 1,778 every time.

**Cost.** None.

**Attack.** An independent check found the limit unchanged, and the dearer case measured on both sides.
