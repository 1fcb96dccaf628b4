# holder-sponsors-accomplices: a stolen holder can have other stolen boxes named, and honest holders then count them

**Showed.** SECURITY.md admits it. With three stolen boxes, of which one is a holder, the two honest holders die one after the other and neither is replaced.

**Cause.** A name takes the signatures of the new holder and of one named holder. The ledger doesn't record who sponsored whom.

**Open.** No fix was built. One stolen box can no longer [make its own accomplices](claimed-disk-draws-the-floor.md) once it is revoked, or its token is used up, so this takes several thefts.
Three small rules were thought through, and fail. A limit on names: the thief adds its own at the moment of a death, and a repair needs the room. Two signatures: a last holder
has no second, and the thief need only say that it is moving, and stay. Counting only one's own recruits: a move's destination is nobody's recruit, and the surplus rule would drop the honest copy.
What should work is to record each name's sponsor, and count a sponsor and the names that only it vouches for as one copy, until another holder has chosen the same box or the sponsor resigns.
A last holder would be seconded by a trusted box. That changes the record, the rule of repair and the Spin models.

**Test.** `TestAStolenHolderCannotHaveOtherStolenBoxesCounted` in `internal/custody/repair`, which is expected to fail.

**Cost.** None.
