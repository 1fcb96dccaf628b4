# recovery-resumes-a-lifted-retention: a recovery brought back a rule that had been lifted, and it released versions at once

**Found by** an independent check.

**Showed.** `retain --versions 1` was set by mistake, and lifted before it had released anything. A forced recovery gave the lifting up. Within 10 s of the start, 19 of 20 versions were on no disk.

**Cause.** The new leader applied the rules at its first tick, before the operator could give any order again.

**Fix.** A recovery or a restore [holds releases](../recovery.md#holding-releases) until the operator runs `tidewater confirm-recovery`.
An earlier fix let the versions go and kept their files for a while. That [filled a stream's disks](recovery-fills-the-disks-of-a-stream.md), and had to [guess at restores](late-catch-up-hides-a-restore.md).

**Left.** Every disk in reach may be put back from images, which is bit for bit a power cut. Rules then resume. Images are not supported, and keepers hold what a rule released for 30 days.

**Test.** `TestARuleThatARecoveryBringsBackReleasesNothingUntilItIsConfirmed`, and the three in `hold_test.go`, in `internal/ledger`.

**Cost.** Disks may fill until the confirmation.
