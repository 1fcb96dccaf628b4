# well-boxes-wait-for-starved-site-mates: with a third of a site starved, nobody stood aside

**Found by** an independent tester of how lateness spreads, after the collapse among 4,000 boxes.

**Showed.** Six boxes of 18 had 35% of their CPU. The others' misses had a p99 of over 5 s, and not 7 ms.

**Cause.** Only site-mates' trials made a box stand aside, and none is held once over a quarter of the site is late.

**Fix.** A box tells its site-mates whether it has been busy, or late, by its own lag. A late one stands aside while a quarter of the site is not busy.
With fewer, those few pass it over by themselves. The p99 is 13 ms. [The options](../lateness-stays-put.md#late-site-mates) are in the journal.

**Test.** `TestBoxesThatAreShortOfCPUStandAsideThoughMostOfTheSiteIs` and the two beside it, in `internal/transport/mesh`.

**Cost.** A box that is 50 ms late for 2.5 s loses its roles for 5 s or more, and its share of the cache is fetched again.
