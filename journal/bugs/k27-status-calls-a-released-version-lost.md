# k27-status-calls-a-released-version-lost: what was released or out of reach was called lost

**Found by** the list of known issues.

**Showed.** A box that was behind had `status` call 17 released versions lost.

**Cause.** Any version with no copy in reach counted.

**Fix.** It is lost only when every holder and keeper has answered, and the box has since caught up. Otherwise `status` calls it out of reach.

**Test.** `TestABoxThatHasNotHeardOfAReleaseDoesNotCallTheVersionLost` and `TestAVersionWhoseHoldersAreAllSilentIsShownAsOutOfReachUntilTheyReturn`, in `internal/custody/repair`.

**Cost.** A box that misses versions asks the keepers every 15 s.
