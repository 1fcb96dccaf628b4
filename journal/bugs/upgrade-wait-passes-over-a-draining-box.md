# upgrade-wait-passes-over-a-draining-box: "done: 3 of 3", of four boxes

**Found by** an independent tester of the operator's tools.

**Showed.** `upgrade start --wait` exited 0, and a draining box served riders with the old program.

**Cause.** The order counted only the boxes that it chose.

**Fix.** It counts the roster, and names each box that it leaves out.

**Test.** `leftout_test.go` in `internal/upgrade`.

**Cost.** In a fleet of two architectures, the first one's `--wait` now fails.
