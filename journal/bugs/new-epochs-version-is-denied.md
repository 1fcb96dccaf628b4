# new-epochs-version-is-denied: after a forced recovery, a box said that an acknowledged version did not exist

**Found by** an independent tester of the core. It is a sibling of [rival-ledger-says-404](rival-ledger-says-404.md).

**Showed.** A box that was still fresh in the earlier epoch gave an unmarked 404 for `?version=N` of the new one, even with `Tidewater-Min-Version: N`.

**Cause.** A fresh box took any version far beyond its position for one that can't exist yet. A new epoch begins 2^40 further on.

**Fix.** It never denies a version of a later epoch, nor one ahead of it to a client that has seen beyond its position.

**Test.** Two scripts of `TestScripts` in `internal/read/version` fail without the fix. The case now gets 503.

**Cost.** A made-up `?version=` between 2^40 and 2^53 gets 503 after a short wait, where it got 404.

**Attack.** An independent check recovered real boxes into epoch 7 across a cut. A voter and an ordinary box of the old epoch were asked for new versions in nine ways, by HTTP and S3, and gave 503 to each.
Made-up numbers got 404, or 503 in 0.7 s. The test fails with the fix undone.
