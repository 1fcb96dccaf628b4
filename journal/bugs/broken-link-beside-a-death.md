# broken-link-beside-a-death: with no leader, a broken link and a dead holder still had a version copied and deleted for ever

**Found by** an independent check of the fix for [one-broken-link](one-broken-link.md).

**Showed.** In simulated time: 16 copies of one version in five idle minutes.

**Cause.** [A recruit asked](one-broken-link.md) the named holders, and the unnamed that the asker could not hear, but not the unnamed that it could.
So it missed the dead holder's stand-in, found the floor short, and made a copy that was a surplus.

**Fix.** It asks the request's sources too.

**Test.** `TestABrokenLinkBesideADeadHolderComesToRestWithNoLeader` in `internal/custody/repair`, which fails without the fix.

**Cost.** An order can have a box ask six unnamed boxes, where it was four.

**Attack.** An independent tester broke a link between two of eight real, ordinary boxes, with no leader, and killed a third. Copying stopped within a minute, with 17 of 80 versions on four boxes, and all were on three once there was a leader and one end of the link was drained.
Without the fix its test failed 26 times of 30. So `TestARecruitCountsAStandInThatOnlyTheOrderTellsItOf` now gives the order outright, and fails 30 times of 30.
