# deletions-take-the-ledgers-room: on full file systems, deletions stopped the ledger, and no release could free room

**Found by** an independent tester of the fix for [overlapping-uploads-take-the-ledgers-room](overlapping-uploads-take-the-ledgers-room.md).

**Showed.** Three boxes' file systems, smaller than `--disk-mb`, were filled until publishes got 507. After 5,000 deletions with long keys, or 54,000 with short ones, no voter could write.

**Cause.** The ledger's room was kept from object bytes only. Every voter stores every record, wherever its bytes lie and even if it has none.

**Fix.** At first a full box refused deletions. That left those taken by other boxes, those that an origin's 404 makes, empty objects, and a release's links.
Now a voter whose file system is down to the ledger's headroom says so in the setting `cramped/NAME`. Unless most voters have room, no box adds a record of any kind.
Releases, orders, and the settling of what was asked before still go through.

**Test.** `TestNoRecordIsAddedWhileMostVotersFileSystemsAreFull` in `internal/ledger` fails without the fix. The two tests beside it hold what must still work.
In the case, deletions were refused after 670, with 32 MB free, and a release went through.

**Cost.** While half or more of the voters' file systems are full, a publish gets 507 and a deploy 503, though other boxes have room for the bytes. A publish is refused only after its upload.
An origin's new keys get 507 then too, and an object that it has dropped is still served, marked stale.
A box of an earlier build neither writes the setting nor heeds it. A network that is full only by `--disk-mb` is not touched.

**Attack.** An independent tester filled and freed a second voter's file system four times under 2,353 publishes: every 201 could be read, and no 507 left
anything. With two of three full, a release, a purge and an expiry went through, and publishes came back once one had room or two more voters had joined.
Meanwhile a rollback is refused, an origin's new key gets 507, and one that the origin has dropped is still served, marked stale.
