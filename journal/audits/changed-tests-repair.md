# Changed tests: repair, the watchdog and placement

An independent check compared each existing test here with what it was before the fixes.

- `lab/faults/thief/round.go`, `feignMove`: no lie and no expectation went, and the new lie is the only way left to have a needless copy made. But it counted any yes as that lie told, and a box says yes if an honest repair has given it the copy. So a theft could have passed without one. It now makes sure first that the box lacks the copy, which is as strict as before.
- `rules/custody_test.go`, `TestANamedHolderGivesWayOnlyToNamesThatHaveSpread`: as strict. The new name is now said to be the successor's, which is what each case meant.
- `custodytest`'s `rename`: stricter. It keeps to `catalog.MaxHolders`, as the catalogue does.
- `custodytest`'s network and liars: only added to. With no box blind and no demand copy, a scenario runs as it did. For its audit, see [histories](changed-tests-histories.md).
- `repair/faults_test.go`, `publish/publish_test.go`, `storetest/disk.go`: only added to.
- `internal/placement`, `lab/e2e/custody`, `lab/e2e/disks`: no existing test changed.

That check changed one more test itself. `TestAThiefThatForgesHoldersRecordsTakesNoCopyOrNameFromItsHolder` failed once on a busy machine: a slow publish had left a fourth copy, and the test took it for a holder that had lost its name. It now waits for exactly three copies before the theft. What it expects of those is unchanged.

A later independent check read the fixes to `revoke`'s check for last copies, to the status of a new disk, and to files that are out of sight. They change no existing test. `custodytest` gained a census and `storetest` a way to delete files, so every scenario is as strict as before.
