# drain-counts-a-file-it-knows-is-rotten: a drain left with the only good copy of a held file

**Found by** an independent check of [a fix](held-files-rot-unseen.md).

**Showed.** One of two held files had rot, and both keepers were drained in turn. Both drains succeeded, and 3 to 15 of about 30 released versions were intact nowhere.

**Cause.** A keeper declined a drain's file if it had any that it had not yet found damaged. That included one which it had taken, knowing that its hash was wrong.

**Fix.** It reads its own files again before it answers a drain, and a damaged file is recorded as that when it comes.

**Test.** `TestADrainIsNotToldThatARottenFileHoldsItsGoodOne` in `internal/custody/keep`.

**Cost.** A drain has each held file read once more.
