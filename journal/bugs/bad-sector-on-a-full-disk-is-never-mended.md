# bad-sector-on-a-full-disk-is-never-mended: an unreadable copy never made way

**Found by** an independent tester of sick disks.

**Showed.** A version stayed at two copies.

**Cause.** Only a rotten copy could go before its replacement.

**Fix.** So can an unreadable one, once another holder has read all of its own.

**Test.** `TestACopyWithABadSectorIsReplacedOnAFullDisk`, in `internal/custody/repair`.

**Cost.** None.
