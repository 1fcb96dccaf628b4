# lost-variants-stop-every-drain: a lost variant counted as a lost version

**Found by** an independent tester of upgrades and drains.

**Showed.** After the ordinary disks were lost and rebuilt, none of their boxes could be drained, and `status` stayed critical.

**Cause.** Compressed variants are not kept, and both counted them.

**Fix.** Neither counts a variant that no box has. `fsck` still lists it.

**Test.** `TestALostCompressedVariantIsNeitherALostVersionNorAwaitedByADrain`, in `internal/custody/repair`.

**Cost.** It is not made again, and the plain version is served.
