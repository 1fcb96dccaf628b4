# deploy-joins-two-builds-that-have-one-date: a release had files of two builds

**Found by** an independent tester of the clients.

**Showed.** With `SOURCE_DATE_EPOCH`, a folder was rebuilt during `deploy`, which exited 0.

**Cause.** A change was told by size and date, and a build sets the date.

**Fix.** On Linux it is also told by the inode's time of change.

**Test.** `TestAFileThatIsRebuiltWithTheSameSizeAndDateHasChanged` in `internal/cli`.

**Cost.** A `chmod` during a deploy fails it too.
