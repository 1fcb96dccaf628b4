# last-kept-copy-is-not-repaired-without-a-leader: a version whose only copy was a kept one stayed so

**Found by** an independent tester of custody.

**Showed.** With most voters and all three holders dead, nothing was copied in 240 s.

**Cause.** Keepers rebuilt floors only under a leader, and only a box with a floor copy finds stand-ins.

**Fix.** After 90 s with no leader, a keeper renames into its floor each kept copy whose holders are all silent or report lost floors, 16 a second.

**Test.** `TestAFloorIsRebuiltFromAKeptCopyWithNoLeaderAndUndoneIfItsHoldersReturn`.

**Cost.** A keeper on the small side of a long cut has that side copy what it keeps, up to half of its disks.
