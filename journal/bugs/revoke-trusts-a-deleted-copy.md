# revoke-trusts-a-deleted-copy: a holder that was unsure of its copy let `revoke` take another's last one

**Found by** an independent tester of the fix for [revoke-takes-an-unreadable-last-copy](revoke-takes-an-unreadable-last-copy.md), which caused it.

**Showed.** One holder was revoked, one had had its files deleted, and the third was switched off. `revoke` took the third with no warning, and 10 versions with it.

**Cause.** A box that was unsure was counted as silent, and another silent holder is hoped to come back.

**Fix.** The two are kept apart. Being unsure protects a box's own copy, and excuses the loss of no other.

**Test.** `TestAHolderThatIsUnsureOfItsCopyIsNoReasonToGiveUpAnothers` in `internal/custody/repair`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester ran the first script again on real boxes, and `revoke` refused for the 9 versions at stake. The other mixes of sure, unsure and silent holders were
checked only by reading, which found nothing new. The test fails without the fix.
