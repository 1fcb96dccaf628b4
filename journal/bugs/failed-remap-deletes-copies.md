# failed-remap-deletes-copies: one ignored error made every record look released

**Found by** the independent reviews of `903b918`.

**Showed.** Under a limit on address space, a catalogue passed 1 GB. The boxes then said 404 for saved names, and
deleted their floor copies.

**Cause.** bbolt can't begin a transaction once it has failed to grow its mapping. That error was dropped, so every row
in the file read as absent.

**Fix.** The box stops, says why, and keeps the file, which is sound. Two siblings went too: a closed store could be
exported, as a snapshot that lacked the file's rows; and a file that could not be checked at a start, as for want of
descriptors, was opened unchecked.

**Test.** `TestAFileThatCannotBeMappedAgainStopsTheBoxAndIsKept` and `TestAClosedStoreExportsNothing` in
`internal/ledger/tables`, which fail without the fix. The case prints "every copy was kept; 3 boxes stopped".

**Cost.** Such a box is down until its limit is lifted.

**Attack.** An independent check ran the case again (every copy was kept), saw both tests fail with the fix taken out, and gave the
unchecked file a test of its own, `TestAFileThatCannotBeCheckedPassesForNeitherSoundNorDamaged`.

The catalogue is [no longer mapped](../catalogue-store.md), and those tests went with bbolt. `TestAClosedStoreExportsAndSavesNothing` and `TestAStoreThatIsInUseIsNeitherOpenedNorSetAside` keep the rest.
