# recovery-drops-what-a-survivor-has: a recovery by the guide gave up publishes that living voters had

**Found by** an independent check.

**Showed.** Two voters died under load, with news of a commit on its way, while a third was down. The survivors showed one position, so the guide allowed any. A recovery on the third made 33 acknowledged publishes 404.

**Cause.** A publish was acknowledged while it was only in Raft's logs, which no tool shows, and a recovery read one disk.

**Fix.** A write is acknowledged only under a signed head on three boxes, and a recovery [asks every box in reach](../recovery.md#which-history).

**Test.** `TestARecoveryTakesWhatOnlyOneOrdinaryBoxHasAndNamesTheSilent`, and the others in `search_test.go`, in `internal/ledger`.

**Cost.** A recovery waits up to 8 s for each 256 silent boxes.
