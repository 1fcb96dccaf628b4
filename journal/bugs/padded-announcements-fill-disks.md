# padded-announcements-fill-disks: a stolen box filled every box's file system

**Found by** the independent reviews of `903b918`.

**Showed.** Announcements padded to 60 KB put 200 MB in each box's log. A box whose disk was full refused every read
until it was restarted.

**Cause.** That of [poisoned-snapshots](poisoned-snapshots.md). Also, the log was trimmed only after a flush, which only
changes to the catalogue asked for, and a flush that failed might not be tried again for an hour.

**Fix.** As there. Also, a log of over 24 MB has the catalogue flushed at once. A flush that fails still trims as far as
the last good one, and is tried again every 10 s.

**Test.** `TestEntriesThatChangeNothingDoNotFillTheDisk` in `internal/ledger/replica`, which fails without the fix. The
case prints "the box went on serving".

**Cost.** A flush for each 8 MB of log at most, which honest entries reach first by what they change.

**Attack.** An independent check saw the case pass, and the test fail with the fix taken out.
