# dead-holder-never-replaced-above-90-percent: with the other disks over 90% full, a dead holder was never replaced

**Found by** an independent check.

**Showed.** Three boxes had 91 of 100 MB, and a fourth died. Its 30 versions of 3 KB still had two copies after 150 s, while a new publish of 3 MB got 201.

**Cause.** A stand-in for a silent holder stopped at 90%, to leave publishes room. That held for as long as the holder was silent and not revoked.

**Fix.** Publishes now stop while there is room to replace the largest box, so a stand-in may fill its disk. The limits of 90% and 99% have gone. See [copysets](../copysets.md).

**Test.** `TestADeadHolderOfMuchIsReplacedThoughEveryDiskIsNearlyFull` and `TestPublishesStopWhileThereIsRoomToReplaceABox` in `internal/custody/repair`.
