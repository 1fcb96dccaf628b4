# cut-ignores-site-mate: a cut-off box refused what its site-mate had whole

**Found by** the independent reviews of `903b918`.

**Showed.** A site-mate stood in for a box while that restarted, and kept what it fetched. In a later cut the box refused 7 of those 11
maps.

**Cause.** A search asked only the leads that rank above its own box.

**Fix.** A read's search that has not found its best choice asks the rest of its site. It always asks the four that rank highest for the piece. It
asks the others out of an allowance of 50 questions a second for the box, so failing reads can't make a storm in a stadium.

**Test.** `TestACutOffBoxServesWhatAnySiteMateHas` in `internal/read/delivery`, which fails without the fix, and
`TestReadsThatFailInALargeSiteAskOnlyAFewSiteMatesEach`. The case prints "served". The test that counts a failed read's questions now counts those that leave the site, against the same bound.

**Cost.** A search in vain puts four more questions inside its site, and more while the allowance lasts. When it has run out, in a site of
over five boxes, a copy on a box of low rank can still be missed.

**Attack.** An independent tester's [reads at a cut-off site](partial-instead-of-refusal.md) asked each of three boxes for what one of them had read,
and found nothing. No box had stood in for another.
