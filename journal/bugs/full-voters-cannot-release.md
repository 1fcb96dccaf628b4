# full-voters-cannot-release: full voters could not free their own disks

**Found by** an independent tester of the ledger.

**Showed.** Releases got 503 once another program had filled two voters of four.

**Cause.** The ledger's headroom was only a figure.

**Fix.** A voter has the file system reserve 256 KB beyond its log, its seat, and the seat's next file. It is not ready while it uses that.

**Test.** `TestVersionsAreErasedThoughAnotherProgramHasFilledMostVotersDisks`.

**Cost.** 768 KB for each voter. Ticks use the reserve up in some hours, and room must then be made by hand.
