# holder-sponsors-accomplices: a stolen holder can have other stolen boxes named, and honest holders then count them

**Found by** the independent reviews of `903b918`.

**Showed.** SECURITY.md admits it. With three stolen boxes, of which one is a holder, the two honest holders die one after the other and neither is replaced.

**Cause.** A name takes the signatures of the new holder and of one named holder. The ledger doesn't record who sponsored whom.

**Open.** One stolen box can no longer [make its own accomplices](claimed-disk-draws-the-floor.md) once it is revoked, or its token is used up, so this takes several thefts.
Three small rules were thought through, and fail. A limit on names: the thief adds its own at the moment of a death, and a repair needs the room. Two signatures: a last holder
has no second, and the thief need only say that it is moving, and stay. Counting only one's own recruits: a move's destination is nobody's recruit, and the surplus rule would drop the honest copy.

A fourth was built, and dropped. Each name had a *seat* in the record, and took its sponsor's. A holder counted all of its own seat and one of each other. A name got a seat
of its own from a trusted sponsor, or once a holder of another seat had chosen the same box. Among 30 boxes that kept two honest copies in 8 runs of 8, and the repairer's tests passed.
But 25 of 600 seeds of the simulation failed, against none without it. The 24 that were read had a version on four boxes for good, where three are promised. That is in the idea: two honest holders
that chose different recruits look to each other just as a thief and its accomplice do, so neither may give way. Among 8 boxes the test below still showed the bug.

Not tried: a trusted box as the judge between two such recruits. Its work must not grow with the number of boxes that fail. A holder's word for unnamed copies would need the same rule, and the Spin models a new one.

**Test.** `TestAStolenHolderCannotHaveOtherStolenBoxesCounted` in `internal/custody/repair`, which is expected to fail.

**Cost.** None.
