# minority-leaves-last-copies-single: when most sites were gone for good, disks that were half full never took a second copy

**Found by** reading, and then shown by its test.

**Showed.** Four of six boxes died, with the leader. The other two were 60% full, and every version that was on only one of them stayed so.

**Cause.** The small side bets that it is only cut off, and stops at half full so as to keep its demand copies. The bet had no end. Only revoking the dead ended it, and that needs a leader.

**Fix.** Once a version with one copy has been due a repair for three hours, it has the same ceiling as on the large side. The asker tells the recruit how long that has been.

**Test.** `TestLastCopiesDoNotStaySingleForGoodOnDisksThatAreHalfFull` in `internal/custody/repair` fails without the fix. It was not run on real boxes.

**Cost.** In a cut of over three hours, second copies may push out the small side's demand copies, until the heal. A holder that restarts begins the three hours again.
A request for a copy has one more field. An earlier build passes over it, and stops at half full as before.

**Attack.** An independent check read the change and found no fault. It did not wait three hours on real boxes. The test fails without the fix, and passed 30 runs with the race detector.
