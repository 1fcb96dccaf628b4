# publish-goes-unreserved-to-a-box-thought-full: a version was recorded that no trusted box could keep

**Found by** `lab/trashmodel`, in one of about 90 runs of seed 1.

**Showed.** On nearly full trusted boxes a publish got 503, "was recorded, but no trusted box could get a copy", where it should have had 507 and no version.

**Cause.** The publisher asked for room only at the boxes that it believed to have some. If those had none and another now had, it counted on that one without asking it to set any aside.

**Fix.** It goes on until each box that has the room has been asked.

**Test.** `TestRivalsHaveRoomSetAsideAtABoxThatWasBelievedToBeFull` in `internal/custody/keep`. Without the fix, up to 22 of its 24 publishes were recorded, and one acknowledged.

**Cost.** One more round trip for such a publish.
