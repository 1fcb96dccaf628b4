# full-uplink-refuses-what-a-site-mate-has: reads that waited for a thin uplink kept every place

**Found by** an independent tester of load, before the pools were released.

**Showed.** Behind 4 Mbit/s, 200 cold reads a second filled a box's places. It then refused the newest misses, even those that a site-mate would have answered in 2 ms.

**Cause.** The oldest reads kept their places for up to 30 s.

**Fix.** When the last 64 places are being taken, any read that has waited 3 s is refused, and gives its own up.

**Test.** `TestReadsThatHaveWaitedLongGiveTheirPlacesUpToOneThatASiteMateCanAnswer`.
