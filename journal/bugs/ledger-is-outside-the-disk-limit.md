# ledger-is-outside-the-disk-limit: a box's data directory can be larger than `--disk-mb`

**Found by** an independent reading of the documents.

**Showed.** A box with a limit of 32 KiB had 41 KiB of records. Compiled services are not counted either.

**Cause.** The limit bounds only copies and uploads.

**Open.** Every box has the whole catalogue, and one that refused entries for want of room would never hear of the release that frees it. So no fix is possible for a limit below the catalogue's size.
Above that, copies could make way for it. That was not tried: it would shrink the room of every running network at an upgrade. A file system that runs short already shrinks the budget.

**Test.** `TestAllOfABoxsDataDirectoryStaysWithinItsLimit` in `internal/box` is expected to fail.
