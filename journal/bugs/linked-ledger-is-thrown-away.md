# linked-ledger-is-thrown-away: a box threw away its link to a ledger on a second volume that was away for a moment

**Found by** an independent check of the fix for [remount-condemns-intact-copies](remount-condemns-intact-copies.md), which caused it.

**Showed.** Three voters had `ledger/` as a link to a second volume, which was away for 8 s. Each set the link aside and began an empty ledger, and publishing stopped for good.

**Cause.** The look for a deleted ledger had come to follow links out of the data directory. The start that followed took a link that led nowhere for damage, as any start would have.

**Fix.** That look again follows no such link. And a start with such a link stops, and says what to do. The same fix had a `floor/` that may be read and not searched stop a start, and that is undone too.

**Test.** `TestAFileBehindALinkToAVolumeThatIsAwayIsNotTakenForDeleted` in `internal/custody/store`, and `TestALinkToALedgerWhoseVolumeIsAwayStopsTheStartAndIsKept` in `internal/box`. Both fail without the fix.

**Cost.** If the second volume is lost, the operator must remove the link, or make its folder again.

**Attack.** An independent check reran the case, and saw both tests fail with the fix undone. Three real voters were also started with the link leading nowhere, with it leading to an empty folder, and with `floor/` and `staging/` as links that led nowhere.
Each time the links were kept, and reads and publishes worked once the volumes were back and the boxes restarted. With `floor/`, the start stops with only "file exists".
