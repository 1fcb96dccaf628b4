# recover-stops-at-a-bad-sector-that-was-set-aside: `recover` could not use a ledger that had been set aside for a bad sector

**Found by** a review of the fix for [rotten logs](rotten-logs-are-cut-off-and-lose-versions.md).

**Showed.** It stopped, and said to move the folder away, which gave up all that was sound in it.

**Cause.** It looks at a copy, and the copying ended at the first error.

**Fix.** The copy leaves out a sector or a file whose error lasts for 5 s on a disk that works otherwise. The checksums then show that as they show rot. Any other error still stops it, and so does a bad sector in any ledger but one that this box has set aside.

**Test.** `TestARecoveryGoesOnPastAnUnreadableLedgerThatWasSetAside` in `internal/box`, and `TestACopyLacksASectorOnlyIfItsErrorLastsOnADiskThatWorks` in `internal/ledger/recovery`. Neither has a real bad sector.

**Cost.** 5 s for each damaged file.

**Attack.** At first `--from` read round them too. An independent tester had it take 88 of 602 records from another box's disk, with no word of that. It stops there again. On its own disk, it says that the box once had more.
