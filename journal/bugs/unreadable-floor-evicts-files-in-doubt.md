# unreadable-floor-evicts-files-in-doubt: a box that could not read a few sizes deleted all its files in doubt

**Found by** an independent check.

**Showed.** A box with under 1 MB of 2,000 in use was started once with `stat` failing for 10 floor files. It deleted every file in doubt.

**Cause.** Such a file is charged the size of the largest object until its record is found, and files in doubt made way for that.

**Fix.** A presumed size keeps new bytes out, and has no file in doubt deleted. They still make way when the file system itself is full.

**Test.** `TestAFileInDoubtMakesNoWayForASizeThatIsOnlyPresumed` in `internal/custody/store`, which fails without the fix.

**Cost.** While files in doubt seem to be in the way, a look through the list of floor files each second, and for each new copy.

**Attack.** An independent check saw the test fail with the fix undone, and reran the case on real boxes, with `stat` failing and with a `floor/` that could not be searched. Every file in doubt stayed. What happens on a full file system was checked only by reading.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
