# full-box-never-hears-of-releases: a full box kept released files for ever

**Found by** an independent tester of disk faults.

**Showed.** It refused every read, with 168 MB of released files on its disk.

**Cause.** It had no room for the entries that released them.

**Fix.** Every 10 s such a box asks the leader which of its versions have gone, and frees those.

**Test.** `TestABoxThatIsTooFullToRecordAReleaseStillFreesItsFileAndServesAgain`.

**Cost.** Until it has caught up, it counts those copies as missing. Nothing yet moves floor copies away as the ledger outgrows its room.
