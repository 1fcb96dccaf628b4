# hung-last-copy-revoked: `revoke` gave no warning of a last copy whose disk was hanging

**Found by** an independent check of the fix for [silent-loss](silent-loss.md).

**Showed.** In simulated time, a box whose disk hung was counted as having no last copy, though its companions were gone.

**Cause.** Asked what it has, such a box says that it lacks everything, which is right for an audit. [The check](silent-loss.md) took that for a loss
that had happened already.

**Fix.** It also says which copies it is unsure of, and the check treats it as it does a silent box.

**Test.** `TestALastCopyOnADiskThatHangsIsStillALastCopy` in `internal/custody/repair`, which fails without the fix.

**Cost.** One more field in the reply, which older boxes ignore.

**Attack.** An independent tester saw the test fail without the fix, and tried two siblings on real boxes, but no hung disk.
A box whose files had just been out of sight, and one that was still fetching its ledger, each said that it lacked its last copies, and was revoked with no warning.
