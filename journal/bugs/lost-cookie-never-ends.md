# lost-cookie-never-ends: a client that saw a given-up version was refused some listings for good

**Found by** an independent check of the fix for [new-epoch-hides-a-lost-version](new-epoch-hides-a-lost-version.md).

**Showed.** In a test, a client lost one version to a forced recovery, and then read a newer one of that name. Services could still not list, for it, an unrelated folder with the same hash, as one in 64 has.

**Cause.** Nothing took a position out of the cookie of what was lost. It lasted its year.

**Fix.** When the client is shown a later version of the name, the position is marked as settled. It can't be dropped, since another name with the same 24 bits of hash may be the one that was lost.
So it still bounds reads of those names, but holds back no listing.

**Test.** `TestAClientThatHasSeenALostNameAgainIsRefusedNothingForIt` in `internal/auth/session`, which fails without the fix. The test after it fails if the position is dropped.

**Cost.** A box of an earlier build takes a settled position for a dropped one. Positions that had been folded, as when more than about 60 names were lost, name nothing and are never settled.
Nor is a name that comes back only in a release.

**Attack.** An independent tester read the change, and found no way to unbind a name by settling it. Its test fails if nothing is settled. It was not tried on real boxes.
