# full-places-refuse-an-old-version-that-is-on-the-box: a crowd at the start of a cut cost others their old versions

**Found by** an independent tester of admission. 0.4.0 did not have it.

**Showed.** With 9,000 misses in a cut's first 2 s, 6 to 20 of 50 reads got 503, though their older version was on that box or its site-mate.

**Cause.** Such a read first needs a place, for the miss of the newest version. [The places](../pools.md) were all taken by reads that had yet to find the cut.
A refused read has no evidence of a cut, so it may not simply turn to the older version. Two more ways led to the same refusal: a read gave its place up after 3 s, before
it had found a one-way cut; and a hit of several chunks waited behind misses that had joined the hits' line, and then found no place.

**Fix.** A miss that finds no place, or gives its own up, enters a reserve of 1,024 places if it has an older version or another encoding. If those bytes are on the box it may also
wait for the reserve, for 6 s. A miss with no place leaves the hits' line. The first try kept the reserve for bytes on the box, and the real case still failed: half of its files were at the site-mate.

**Test.** `TestACrowdAtTheStartOfACutLeavesOldVersionsOnTheBoxServed`, `TestAReadWhoseOlderVersionIsOnTheBoxIsNotRefusedWhenItGivesItsPlaceUp`, and `admission/reserve_test.go`.

**Cost.** Up to 1,024 more misses, and 8,192 more reads in line, while places are short. A box that is short of CPU still refuses such reads, once over a dozen or two come in a second.
Beyond 512 at once, those whose older version is only at a site-mate are refused too.
