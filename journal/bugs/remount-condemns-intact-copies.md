# remount-condemns-intact-copies: a box whose volume was away for a moment took every copy on it for corrupt, for good

**Found by** an independent check.

**Showed.** Two boxes' volumes were out of place for 15 s, over mount points that had a `staging/` and a `floor/`, and the third box lost its disk.
All 20 versions were intact on both, got 503 until a restart, and were called lost by `fsck`. On a full box such a copy could have been deleted as corrupt.

**Cause.** The store went by path, and a wrapper guarded some of its calls, one more after each bug of this kind. Making a file and renaming it were not among them,
so a repair landed under the mount. The sync of its folder was refused, and a copy whose folder could not be synced, for any reason, was marked corrupt.

**Fix.** The wrapper is gone. `store.Dir` holds the directory open and makes every call from that descriptor, so no call can reach another folder.
The path is looked at in one place, only to refuse. A copy whose folder could not be synced is unreadable, and counts once it has been read and synced.
Loans and compiled services now look at their folder before they write, as the ledger does. Those still go by path, since bbolt and wazero take one, so a volume that leaves
between the look and the write can leave a file under the mount. A loan looks again afterwards.

**Test.** `TestACopyCountsAgainThoughItsRepairWasTriedWhileItsVolumeWasAway`, `TestACopyWhoseFolderCouldNotBeSyncedIsNotCorruptAndCountsOnceItCanBe` and more questions in
`TestAFolderThatStandsInForTheVolumeIsNotBelieved`, in `internal/custody/store`; one whose name ends in `VolumeIsAway` in each of `internal/ledger/borrowed` and `internal/service/sandbox`. All fail without the fix.
Two tests moved there from `internal/box`, and tests that used a real folder now open it first. The outside check's reader of `strace` now joins a renamed file's name to the folder that the call gives.

**Cost.** One more `stat` for each file that is made, looked at, renamed, or read from the medium, and none for a read from memory. Its speed was not measured. A box whose volume is away starts no service, and takes no loan.

**Attack.** An independent check reran the case, and saw the store's three tests fail with parts of the fix undone. The two that moved and the reader of `strace` are, by reading, as strict as before.
A real box kept every copy with its data directory or its folders as links, `ledger/` as a mount, a `tmpfs` mounted over it, a lazy unmount, a full disk, and folders that were unwritable or forbidden. With `floor/` as a mount of its own, publishes failed. Too few descriptors was not tried.
**The fix caused linked-ledger-is-thrown-away:** if `ledger/` is a link to a volume that goes away, the running box sets the link aside and starts an empty ledger. With three voters so, publishing stopped, also after a restart. The build before came through.
A `floor/` that can't be entered now stops the start with "file exists". And a start that can't `stat` ten floor files deletes every file in doubt (unreadable-floor-evicts-files-in-doubt). The build before did that too, with such a `floor/`.
A later check ran the reader of `strace` on real boxes. The old one counted no sync in 12 sound publishes, so it was wrong. The new one counted three in each, and none with the file's sync, or the folder's, taken out of the product.
