# power-cut-empties-what-a-rule-released: held files were not synced

**Found by** an independent tester of sick disks.

**Showed.** After a power cut, every file under `released/` was empty.

**Cause.** A floor copy was held by writing it again, with no sync.

**Fix.** It is renamed. Notes are synced within a second.

**Test.** `TestWhatARuleErasedOutlastsACutOfPowerWithItsNote`, in `internal/custody/keep`.

**Cost.** A shared sync for each note.
