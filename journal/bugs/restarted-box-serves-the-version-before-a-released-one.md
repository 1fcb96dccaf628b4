# restarted-box-serves-the-version-before-a-released-one: after a restart in a cut, a box served an older version than it had before

**Found by** a fault check, once.

**Showed.** The older version was marked stale. The newer had been released while the box was down.

**Cause.** That run's record is gone, so this is the way that was reproduced. The box is killed within a second of serving the newer version, whose demand copy is still in memory.
It starts behind a cut, hears of no release, and finds only the older copy.

**Fix.** That of [power-cut-takes-back-a-served-version](power-cut-takes-back-a-served-version.md). A box that never kept the newer copy still serves the older, as the fourth promise requires: it can't know of the release.

**Test.** `TestABoxThatIsKilledAsSoonAsItHasServedANewVersionStillHasIt` in `internal/read/delivery`.

**Cost.** None of its own.
