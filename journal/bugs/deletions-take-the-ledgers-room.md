# deletions-take-the-ledgers-room: on full file systems, deletions stopped the ledger, and no release could free room

**Found by** an independent tester of the fix for [overlapping-uploads-take-the-ledgers-room](overlapping-uploads-take-the-ledgers-room.md).

**Showed.** Three boxes' file systems, smaller than `--disk-mb`, were filled until publishes got 507. After 5,000 deletions with long keys, or 54,000 with short ones, no voter could write.

**Cause.** The ledger's room was kept from object bytes only. A deletion adds a record, frees nothing, and needs no floor's leave.

**Fix.** A box that has less room than it keeps for the ledger answers a deletion with 507. Releases still go through.

**Open.** A box that has room still takes deletions when most voters have none, and empty objects and a release's links are not held back anywhere. The leader would have to know
each voter's room. To go by its own would let one full disk stop every deletion. Neither was built.

**Test.** `TestABoxWhoseFileSystemIsFullTakesReleasesAndNoDeletion` in `internal/ledger`, which fails without the fix.
`TestNoDeletionIsTakenWhileMostVotersFileSystemsAreFull` is expected to fail.

**Cost.** Such a box refuses deletions that the ledger might have had room for. A network that is full only by `--disk-mb` takes them as before.

**Attack.** An independent tester ran the first case again: deletions were refused after 376, and a release went through. The test fails without the fix. By
reading, the deletions that an origin's 404 makes are not held back either.
