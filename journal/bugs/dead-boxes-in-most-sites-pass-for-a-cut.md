# dead-boxes-in-most-sites-pass-for-a-cut: a last copy waited over a minute for its repair, though every site was in reach

**Found by** `TestCopiesThatWereMadeWithNoLeaderAreReadOnceEveryNamedHolderIsDead/small` in `lab/faults`, on stream links and on lossy ones. Both times the same three boxes were the holders.

**Showed.** Five of 16 boxes died, in four of eight sites, and left no leader. The one holder that was left made no copy in 60 s, which breaks promise 8. Nothing was lost.

**Cause.** A box on the small side of a cut waits three times as long. It judged that by eight boxes that are spread evenly over the roster, which here was the first box of every site.
Each dead one counted as a silent site, though its site-mate was alive.

**Fix.** Each of the eight comes with a site-mate, and with up to six more if both are silent. A site is silent only if all of those are.

**Test.** `TestADeadBoxInEachOfMostSitesDoesNotHoldUpALastCopy` in `internal/custody/repair`, and `TestHalfOfEachOfMostSitesDoesNotHoldUpALastCopy`, which fail without the fix.

**Cost.** A box whose co-holders are mostly silent probes up to 16 others, and not 8, and in a real cut up to 64.

**Still a limit.** If most sites are wholly dead, a last copy waits 60 s, since nothing tells that from a cut. To give it the shortest grace anyway was built, and taken back.
A site that was cut off ten times, for 55 s each, then made 308 copies where it held 28, and every such cut would cost a venue demand copies just when it needs them.
