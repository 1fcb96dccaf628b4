# verify-skips-files-that-only-the-backup-has: `--verify` and `--check` passed a backup whose only copies of released versions had rotted

**Found by** an independent tester of backups.

**Showed.** Both exited 0.

**Cause.** They read only the newest snapshot's files.

**Fix.** They read every other file too, check it against the hash in its name, and name the damaged ones. A file that is missing from an earlier snapshot still shows only with `--check --snapshot`.

**Test.** `TestRotIsFoundInAFileThatOnlyAnEarlierSnapshotHas` in `internal/custody/backup`.

**Cost.** They read the whole store.
