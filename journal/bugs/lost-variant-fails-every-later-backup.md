# lost-variant-fails-every-later-backup: one lost compressed variant failed every later backup and restore

**Found by** an independent review of the design, and a tester who tried it.

**Showed.** After keepers had rebuilt every page, backups exited 1 for good.

**Cause.** Variants are not kept or made again, and a backup counted each as a version.

**Fix.** A variant that can't be read is left out, and is no loss to a backup, a check or a restore.

**Test.** `TestALostCompressedVariantFailsNeitherABackupNorARestore` in `internal/custody/backup`.

**Cost.** None.
