# revoke-takes-an-unreadable-last-copy: `revoke` gave no warning of last copies that had been unreadable a moment before

**Found by** an independent tester of the fix for [revoke-counts-a-rotten-copy](revoke-counts-a-rotten-copy.md).

**Showed.** A box's `floor/` was away for a while, and then back. It was revoked without `--force`, and 7 versions went with it, all intact on its disk.

**Cause.** The box said that it lacked those copies, so their loss seemed to have happened already.

**Fix.** It says that it is unsure of a copy that may be read again, as it does while [its disk hangs](hung-last-copy-revoked.md).

**Test.** `TestALastCopyThatCannotBeReadForNowIsStillALastCopy` in `internal/custody/repair`, which fails without the fix.

**Cost.** A box whose last copies really have been deleted needs `--force`.

**Attack.** An independent tester ran the first case again, which passed, and saw the test fail without the fix. But the fix caused a new loss: a holder whose
files were deleted now counts as one that may have them, so a box that was switched off with the last copies was revoked with no warning, in 2 runs of 2.
Without the fix that revocation was refused.
