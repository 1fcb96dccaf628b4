# small-side-finds-stand-ins-one-by-one: repair behind a cut began over half a minute after its grace

**Found by** an audit of changed tests.

**Showed.** With its old deadline, `TestTheSmallSideOfACutMakesThirdCopiesSlowly` made no copy.

**Cause.** Holders tried their choices of stand-in in turn, and most were beyond the cut. The one that they found then did the same.

**Fix.** Holders probe their co-holders when the leader goes, and their choices in the last 20 s of the grace. A stand-in probes those before it together.

**Test.** That test, and `TestTheSmallSideOfACutHurriesOnlyLastCopiesAndOnlyToTheirFloor`.

**Cost.** A few more probes in a cut.
