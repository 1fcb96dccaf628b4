# repair-deadline-flakes: a repair after two deaths sometimes took just over its 60 s

**Found by** the independent reviews of `903b918`.

**Showed.** `TestABoxWhoseOnlyCoHoldersDieDoesNotTakeThatForACut` failed 5% of its runs, and `TestManyDeadBoxesInLiveSitesAreNotMistakenForACut` 3%.

**Cause.** The last holder left a turn of 10 s to the box that it had just recruited, which had only begun to time the silence and could not take it.

**Fix.** A holder leaves no turn to its own recruits. [The trace and the figures](../custody.md#a-turn-left-to-a-box-that-could-not-take-it) are with
custody's.

**Test.** `TestAHolderLeavesNoTurnToItsOwnRecruit` in `internal/custody/rules`. The two tests above, unchanged, each passed 1,000 runs of 1,000.

**Cost.** None.

**Attack.** An independent check saw its test fail with the fix taken out, and found nothing against it.
