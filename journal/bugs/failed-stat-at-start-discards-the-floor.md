# failed-stat-at-start-discards-the-floor: one EIO set the floor aside

**Found by** an independent tester of sick disks.

**Showed.** After two starts with one failed `stat` each, every version was gone.

**Cause.** One error was taken for damage, and setting aside removed what had been set aside before.

**Fix.** The error must last while other files work, and each folder is kept under a name of its own.

**Test.** `TestSettingAFolderAsideKeepsWhatWasSetAsideBefore`, in `internal/custody/store`.

**Cost.** None.
