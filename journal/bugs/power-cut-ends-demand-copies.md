# power-cut-ends-demand-copies: after a power cut, released files took all the free room, and no demand copy was made for 30 days

**Found by** an independent check of [the fix](recovery-resumes-a-lifted-retention.md) that caused it.

**Showed.** Six boxes were 60% full under `retain --versions 1`. After a power cut their data was refreshed within the hour. No box then made a demand copy, and 20 reads at each moved 963 MB between boxes, against 63 MB.

**Cause.** What is released soon after a cold start is kept in doubt, and files in doubt came before every demand copy.

**Fix.** Once a demand copy has been refused, such files make way until they have half of the room that the floor leaves. The bucket that has most goes first. They all stay
if there was a forced recovery, or [a voter of the cold start had been put back](chown-after-a-power-cut-fills-the-disks.md). An upload that an election cut short stays too.

**Test.** `TestFilesThatMayYieldLeaveHalfOfTheRoomToDemandCopiesThatAskForIt` in `internal/custody/store` and `TestOnlyAReleaseAfterWhatMayBeAPowerCutIsDoubtedWithNoSign` in `internal/ledger`.

**Cost.** After a power cut, demand copies may have only half of their room for 30 days, and wait up to 5 s for that. A restore from images, with no sign given before the start, looks the same:
there what a lifted rule releases beyond that half is deleted, if demand copies want the room. To undo the doubt would have been worse, since all of it was then deleted at once.

**Attack.** An independent check saw the store's test fail with the fix undone, and looked on six real boxes for files that `3bf9247d` would have kept. It found two kinds:
- upgrade-gives-a-recoverys-files-to-demand, which the fix caused. A recovery that `3bf9247d` recorded has no tick, so on a network over a day old it is not seen. After the upgrade, 4 and 6 of 130 versions in doubt were on no disk,
  and none on a young network or without the upgrade. The day of ticks was made beforehand, by a build that ticks with no pause.
- released-files-push-out-a-lost-publish, which [cold starts](recovery-resumes-a-lifted-retention.md) caused. After a restore from images, rightly released files pushed 13 and 10 of 32 acknowledged publishes off every disk. `3bf9247d` kept all.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
