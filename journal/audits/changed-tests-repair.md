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

## Lineages, and two new fault scenarios

An independent tester checked three later changes.

- `TestAStolenHolderCannotHaveOtherStolenBoxesCounted`, rewritten in 831fd5c0: **not as strict, and the old test was not wrong.** It demands more, two real copies for one, and after drains too, and it fails if lineages are taken out. But its scenario is easier: 24 boxes for 8,
  and accomplices that are no honest holder's first choice. With the fix, the old test still shows the bug in 73 runs of 100. The new one passed 40 of 40, but uses only version 1, and the lot depends on the version: with versions 1 to 40, six runs
  left no real copy, and three left one. The old scenario should stand beside it, as expected to fail.
- `TestAMajorityOfTheVotersIsRestored`, changed in fbdfc43e after it had failed: **the old test was wrong, and the new one is a little narrower.** In the failed run all three voters were put back, and three publishes were lost, one acknowledged 2 ms before the kill and two 69 ms before it.
  By the voters' logs, the ordinary boxes that they asked had every entry up to those, and not those. That is beyond [one voter's disk at a time](../../docs/GUARANTEES.md#what-all-of-them-assume). The judge, the 15 s that are taken back and the deadlines are unchanged. But no write is now
  under way at the kill, in either case, so that is no longer tried with a restored majority. It passed the one time that it was run.
- The judge's `Outage.Beyond`, in 1e849d01: **as strict.** Where it is not set, two sites are parted exactly when they were before. Only `TestOneLinkIsBroken` sets it, and there it excuses less than a cut would.

## A volume that is away

An independent tester judged the changes that came with [unmounted-volume-takes-publishes](../bugs/unmounted-volume-takes-publishes.md) and twelve other late fixes.

- `TestABoxWhoseDiskIsEmptiedUnderItKeepsALedgerAgain` in `internal/box`, changed in 7377e772: **the change was needed, and the test is narrower.** It moved the whole data directory away, which a box
  must now wait out, and it now moves only the ledger's folder. Its demands are the same. But it no longer takes the floor or the directory itself, so it should also delete the whole directory. On real boxes, a voter and an ordinary box both came back from that.
- The tests of `PutBack` in `internal/transport/identity`, and the harnesses of `internal/ledger`, `internal/cli` and `internal/read/origin`: **as strict.** They gained an argument, an option or a method, and demand what they did.

## The limit on a lineage moves to the leader

An independent tester judged the two changes in ec928e58.

- `TestANameIsOfItsSponsorsLineageUntilAnotherSecondsIt` lost its case "one lineage leaves room": **the case had to go, and its replacement is as strict.** It demanded [a bug](../bugs/lineages-split-the-holders.md), that an entry's
  effect depend on lineages. `TestALineageLeavesRoomForOthersUnlessTheyAreAllSilent` demands the same six names of the leader, and fails if the limit is dropped or raised by one.
- `custodytest` tests the limit in `view.Sponsor`, and no longer in `rename`: **as strict for every existing scenario.** A liar's `Sponsor` now passes the limit by, but no scenario with a thief reaches it.
  The harness is kinder than a real leader in one way: it takes the sponsor's word for who is silent, with no wait for a second request. On real boxes such drains ended within 20 s.

## Stand-ins and a deleted directory

An independent tester judged the changes in bfa9b127 and 1fa03700.

- `TestRecruitsAreTheBoxThatLostItThenATrustedHoldersSiteMateThenANewSite`: **as strict.** It demands the old order when the missing holder is trusted, and the whole of the new one when it is not. It fails without the new rule.
- `TestABoxWhoseDiskIsEmptiedUnderItKeepsALedgerAgain`: **as strict, and no longer narrow.** It deletes the folder that it only moved, and a twin deletes the whole data directory, with the same demands. Both pass.

## A displaced volume, and a new label

An independent tester judged the changes in c057d3cb and fcdf093f, by reading.

- `TestAFileThatIsDeletedWhileItsVolumeIsAwayIsGoneWhenThatIsBack`: **as strict.** Only its setting up has moved, to a function that a new test shares.
- `TestOfTwoFilesForOneUploadTheGoodOneStays`: **as strict.** It passes the same label as the new argument, and demands what it did.
