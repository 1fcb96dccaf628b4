# wiped-stand-in-refills-at-a-trickle: a stand-in's new disk was filled at 1.5 MB/s

**Found by** an independent tester of custody.

**Showed.** It took 127 s, against 7 s with the dead box revoked.

**Cause.** Copies for a box that may return are paced, however long ago they were first made.

**Fix.** A box paces only what it is given after its start.

**Test.** `TestAStandInWhoseDiskIsReplacedRefillsAtFullSpeed`.

**Cost.** A stand-in that restarts in mid-copy finishes at full speed.
