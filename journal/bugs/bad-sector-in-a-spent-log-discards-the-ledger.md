# bad-sector-in-a-spent-log-discards-the-ledger: a bad sector in an unneeded file made a voter a lost disk

**Found by** an independent tester of disk faults.

**Showed.** Two voters of three discarded their ledgers, and writes stopped.

**Cause.** Any unreadable segment of the log failed the whole opening.

**Fix.** A segment that lies wholly before the checkpoint is dropped by itself.

**Test.** `TestAnUnreadableSegmentStopsTheOpeningOnlyIfTheCatalogueNeedsIt`.

**Cost.** None. Damage in the segment that has the checkpoint still makes the disk an old one.
