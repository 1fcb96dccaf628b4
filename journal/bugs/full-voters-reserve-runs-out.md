# full-voters-reserve-runs-out: voters whose file systems stay full stop taking erasures

**Found by** reading [the fix of full voters](full-voters-cannot-release.md).

**Showed.** With two of three voters' disks full, an erasure got 503 once 256 KB of entries had been committed.

**Cause.** The log must grow until a checkpoint covers it, and a checkpoint needs room of its own. The ledger's headroom was only a figure.

**Fix.** It was first left open, on the ground that a larger reserve only moves the limit. But the ledger's files are bounded, so a reserve that gets their room back has none.
A voter now has most of its headroom set aside, as empty files with 256 KB each (`frames.Spare`). The log, the seat and a flush borrow from it when they find the disk full,
and what they free goes back at once. While it is short, the log keeps only what the newest checkpoint lacks.

Files that are reused in place would leave no moment in which the room is free. That needs another layout of the catalogue's packs, which 0.4.0 could not open during an upgrade.

**Test.** `TestVersionsAreErasedHoweverLongMostVotersDisksStayFull`, and `fulllog_test.go` beside it, in which 30 MB of log pass through 6 MB.

**Cost.** `df` shows 24 MB more in use on each voter, and its catalogue's size. The budget counted that already. A program that takes every block within milliseconds can still wear the spare room down.
