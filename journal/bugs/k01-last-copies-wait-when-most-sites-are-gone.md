# k01-last-copies-wait-when-most-sites-are-gone: last copies were paced like a cut's third ones

**Found by** the list of known issues.

**Showed.** 120 s after 7 of 10 sites were lost, 656 of 1,108 last copies had no second.

**Cause.** Survivors took themselves for the small side of a cut. A stand-in could also wait for ever behind earlier choices that it had never tried.

**Fix.** A last copy waits for no pacing, and a stand-in probes the choices before it.

**Test.** `TestALastCopyWaitsForNoPacingThoughMostSitesAreSilent` and `TestTheSmallSideOfACutMakesThirdCopiesSlowly`, in `internal/custody/repair`.

**Cost.** After a minute, the small side of a real cut copies all of which it has one copy, up to half of its disks. The heal undoes that.
