# recovered-sole-voter-waits-for-an-upgrade: the only trusted box had no leader after its upgrade

**Found by** an independent check.

**Showed.** A network's only trusted box had been through a forced recovery on `903b918`, and was upgraded before any box of another site. It waited for "a box in another site to answer", and refused every publish, until one of those was upgraded.

**Cause.** Such a voter's disk may be an old copy, so a box elsewhere must first show its signed head. It was asked by a kind of message that the old build lacks.

**Fix.** When that is all that the voter waits for, it gets the same boxes' signed heads by two ordinary polls, which every build answers. It goes on if one is from another site, and its own ledger accounts for them all.

**Test.** `TestARecoveredSoleVoterThatIsUpgradedFirstLeads` in `internal/ledger`, which fails without the fix, and `TestACopyOfARecoveredDiskDoesNotLeadOldBuildsThatAreFurtherOn`.

**Cost.** While it waits, each round of questions may take 2 s longer.

**Attack.** An independent check started such a voter from old copies, among real boxes of `903b918`. It caught up where it could, and waited where only its data folder was old.
From a whole image it led, said 404 for acknowledged names, and gave out a lower version number (`old-disk-forgets-an-old-builds-head`). A polled head that is further on blocks one round only, so a later round that asks only boxes that are behind clears the voter.
It waited before this fix, and it waits among boxes of this build.

**Since.** No box polls those builds, and these tests are gone with that code.
