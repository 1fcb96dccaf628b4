# revoke-reads-nothing-if-all-holders-are-silent: `revoke` shut out a box that was only switched off, and had a last copy

**Found by** an independent tester of the operator's tools.

**Showed.** Two of a version's holders had lost their disks, and the third was off. It was revoked with no `--force` and no warning. Switched on again it was refused, and the version gave 503, with its file on that disk.

**Cause.** A silent box's copy was not taken for a last one while any other holder was silent too, since that one might come back.

**Fix.** The exception has gone. A box may have a last copy whenever no other box shows one.

**Test.** `TestOnlyTheLastOfAVersionsHoldersHasALastCopy` in `internal/custody/repair`. It had expected the exception, and now fails without the fix.

**Cost.** If all of a version's holders are gone for good, each needs `--force`, where only the last did.

**Attack.** An independent check saw the test fail without the fix, and ran the case again on real boxes: `revoke` was refused, and the version was served once the box was back.
The test's old expectation was the bug itself, and the new one is stricter. By reading, the change can only add refusals. It found nothing.
