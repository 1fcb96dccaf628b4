# cut-from-the-leader-alone-lets-an-abandoned-write-through: a write that was given up after 6 s undid a later one

**Found by** an independent check of the fixes.

**Showed.** Only its box's link to the leader was cut, and a proxy hid its client's leaving. So it did in 0.2.0.

**Cause.** Entries that come by way of other boxes count as contact, though no proposal can get through.

**Open.** No fix has been tried yet.

**Test.** `TestEntriesThatComeRoundACutFromTheLeaderDoNotHideIt` in `internal/api/contact` is expected to fail.

**Cost.** None.
