# going-back-from-an-upgrade-loses-versions: calling an upgrade off lost versions

**Found by** an independent tester of the operator's tools.

**Showed.** 24 of 150 versions were on no disk.

**Cause.** Going back meant emptying the disk, and upgraded boxes did not refill a box of 0.1.0.

**Fix.** A disk keeps format 4 until the ledger takes up 5, so a box goes back on the disk that it has. This build no longer runs beside 0.1.0.

**Test.** `TestAnUpgradeWaitsForABoxThatWentBackAndIsCalledOffWithNothingLost`. `TestTheDisksOfEachEarlierFormatOpenWhole` in `lab/e2e/upgrade` sees the refusal. The case passes when it upgrades from `d7303520`.

**Cost.** An upgrade from 0.1.0 stops the whole network for a moment.
