# Every deletion, and what it rests on

Each place where the product removes, overwrites or sets aside a file. Paths are under `internal/`. To find them again, search for `Remove`, `Rename`, `Truncate`,
`WriteFile`, `SetAside`, `Create` and `Edit`. Removing a file also removes a folder that stands in its place. Rows that rest on less than proof are listed again [at the end](#what-rests-on-less-than-proof).

## Floor copies (`custody`)

| where | what goes | what it rests on |
| --- | --- | --- |
| `repair.letGo`, by `keep.Retire` | A live version's copy. | The box has stepped back, and three holders in two sites have since read theirs (`rules.MayLetGo`, `custody.pml`). On a trusted box the file becomes a kept copy, even if it is damaged, unless it is missing, the box has just verified a kept one, two other trusted sites were among the witnesses, or the version needs no keeper. |
| `repair.collectErased`, by `keep.Discard` | A released version's copy. | The entry that released it or, on a disk too full to record that, the leader's word (`ledger.hearOfReleases`). After a rule's release or the leader's word, a trusted box holds the file, unless it has hashed wrong, or can be had again (a variant, or a fetched object whose bucket still has an origin). |
| `repair.dispose`, by `keep.Discard` | A file with no record. | `ledger.Outcomes` says `Never`: this history answered the upload, had the version, or saw the ticket end within one tenure (`absence.pml`). A trusted box that did not see that happen holds the file, unless the ledger has written it off. |
| `publish.unstage` | A sealed upload. | Its trusted publisher says that it will never commit. |
| `repair.freeRoomOfBadCopy` | A rotten or unreadable copy, on a full disk. | It could not be mended in place, and has just failed its hashing. A trusted holder has just passed. |
| `store.installLocked`, `moveInVerified` | An upload's earlier file, by a rename over it. A condemned one that blocks the rename is removed first, with its contents if it is a folder. | The new file has been hashed against the record. |
| `store.Patch` | Chunks of a damaged copy. | Each fails its hash or can't be read, and the new bytes pass it. |
| `store.removeTwins` | Other files of one upload. | One has just hashed right, or a row above is deleting the upload. A file that is moved out leaves its twins. |
| `store.Relabel`, `takeIn` | A file's name, and format 3's emptied folders and notes. | Renames. The notes were first copied to sidecars. |
| `store.NoteName`, `keepHashes`, `TakeIn`, a seal | A sidecar, for a later one. | The later has the earlier's other parts, or comes with new bytes. |
| `store.giveUp`, `Forget` | The sidecar of a file that leaves the floor or is missing, and so its name. | The record has the name. |
| `store.unstage`, `clearStaging` | Staged bytes. | They were never sealed, so nothing counted on them. |
| `store.evacuate` | A segment of the sidecar log. | All of it was read, and its live sidecars that pass their checksums were appended to the log first. |
| `store.MakeDir`, `replaceFolder`, `ListAtStart` | Nothing: a folder is renamed. | Something else is in its place, or its error lasts while other files work (`durable.Insist`). Nothing removes it later, or the files that could not be moved out of it. |

## Kept copies and trash (`custody/keep`)

| where | what goes | what it rests on |
| --- | --- | --- |
| `letGo` | A surplus kept copy. | It has stepped back, and keepers in two sites have since read theirs (`kept.pml`). |
| `evict` | A kept copy, for room or a drain. | It has stepped back, three holders in two sites vouch, and another keeper has read its own. No keeper is needed if the version may go unkept. |
| `collect` | A released version's copy. | The entry that released it, or the leader's word to a full box. After a rule's release or the leader's word, it is held. |
| `collect`, by `Bin.Drop` | A trash file. | The entry has come, and shows that a publisher released it. |
| `settle`, `eraseLate`, `scrubTrash` | A copy with no record, or a trash file with no rule's note. | The ledger has [written it off](trash.md#what-a-holder-missed). |
| `settle` | Nothing: any other copy with no record is held, or moves to the floor. | `ledger.Outcomes` says `Never`, and it is held, or `Orphaned`, and it goes to `lost+found`. One whose name has no history is held only if the ledger was never recovered and the upload is not disputed (`MayHaveGivenUp`). |
| `eraseLate`, by `collect` | A copy that arrived after its record had gone. | The box saw a publisher release it, or it can be had again. Otherwise it is held. |
| `Shelf.moveIn` | An earlier kept file, by a rename over it. | The new one has just been hashed. |
| `Promote`, `label` | A name. | Renames. `Promote` hashes the file first. |
| `fetchTrash` | A trash file that is damaged, or has no rule's note. | Another has just hashed to the root in its note, and is synced. |
| `applyTrashRule` | Trash, a version at a time, for age or room. | [The trash rule](trash.md): 30 days of the ledger's time, or a shortage that readable versions alone make. |
| `yieldToLedger` | Trash, while the ledger has no room. | Another trusted holder, whose ledger has room, shows a sound file of each part. |
| `Bin.DropStrayNotes` | A note. | Its file is not there. |
| `Bin.MendIndex` | The trash's index. | It is made from the folder. Only the record of what an operator deleted is lost. |
| `trashFloorFile` | An erased floor file that was to go to the trash. | It is empty or missing, or has hashed wrong. |
| `OpenShelf`, `stage.discard`, `removeLeftovers` | Incoming files. | Nothing counted on them. |

## The ledger (`ledger`)

Records leave the catalogue only by entries, which every box applies alike: a release, a rule, an expiry, or a quota's eviction of what an origin can give again.

| where | what goes | what it rests on |
| --- | --- | --- |
| `tables.commit`, `packs.Commit` | The catalogue's root, and packs that no root names. | The new root's pages are synced, and it is replaced atomically. An empty store removes no stray pack. |
| `packs.dropLocked` | A pack. | Neither the saved index nor any page in use is in it. |
| `replica`, on a snapshot | The catalogue and its log. | A checkpoint that a trusted box signed. If the two disagree, uploads that only the old one had are noted first (`disputed.add`). |
| `chain.Log.drop`, in trimming | The oldest segments. | The saved catalogue has all of them. |
| `chain.OpenLog` | Segments before a gap, a damaged one, or a log that ends short of the catalogue. | The catalogue has them. Segments beyond both a gap and the catalogue are renamed `*.cut-*`. |
| `chain.Log.Append` | A run whose sync failed. | It was never reported as saved. |
| `frames.scan` | A file's end, from its first bad frame. | A checksum or, in the log, a run that can't be decoded, doesn't join the one before, or contradicts the catalogue. It is first saved as `*.cut-*`, unless it is a torn write. A seat is first tested for rot, and its disk then counts as old. |
| `voting.seatDisk.rewrite` | The seat's file. | A synced file with the same state and entries takes its place atomically. |
| `voting.seatDisk.remove`, `forgetNote` | A seat, its spare file and its note. | The box has given that seat up, its file has no intact frame, or the note can't be written. |
| `frames.Create` | Whatever has the name of a new segment, or of a seat's `.new` or `.spare`. | Nothing in use has such a name. |
| `tables.migrate` | An earlier format's catalogue. | The migrated one takes its place. |
| `replica`'s progress and note, `voting.noteWith`, `bootdate`, `borrowed` | A small record or a name's loans, for the next. | The box has moved on, or the old one is damaged or another ledger's. |
| `voting.openDisk`, `replica.moveAside`, `box.openLedger` | Nothing: a seat, a history or the folder is set aside. | It is shown to be corrupt, or a recovery gives it up. Nothing removes it later. |
| `recovery.replaceLedger` | The catalogue and its log. | The operator's recovery or restore. A history that this gives up is set aside first. |
| `voting.forgetOldDisk`, `witness.forgetSpentHalt`, `tables.check` | Marks of an old disk, a halt and a suspect store. | The seat has caught up, the halt has ended, or every page has been read. |
| `snapshot.seals` | A seal, and an earlier build's copy of a snapshot. | Both can be had again. |
| `Export`, `Replay`, `clearScratch`, `box.tryRecovery` | Scratch copies. | The originals stay. |
| `borrowed.Store.dropUpTo` | The records of a name that were borrowed ahead of the ledger. | The box's own ledger has reached the position at which they were lent. |
| `borrowed`, at a start | A file of loans that is damaged or misnamed. | A damaged one is first noted as lost (`NoteLoan`). |
| `frames.Unreserve` | Room that was set aside past a file's end. | No frame is in it. |
| `replica.disputed`, `witness`, `voting.noteOldDisk` | The list of disputed uploads, a halt and the mark of an old disk. | Each is replaced atomically. |

## Backups (`custody/backup`)

No command removes a snapshot or a version's bytes from a store.

| where | what goes | what it rests on |
| --- | --- | --- |
| `Store.Put` | A blob, by writing it again. | It is named by its hash, and the new bytes are checked against that. A snapshot's name has its position, date and checksum. The network's blob and an epoch's note have fixed names. |
| `folder.tidy`, `spool`, `Take`, `Check` | Partial and scratch files. | No snapshot names them. A partial one must be old. |

## What can be had again

| where | what goes |
| --- | --- |
| `read/cache` | Demand copies, at any time. |
| `frontend/s3/parts` | Parts of an upload that has ended, and all parts at a start. No version has them, and a completion then gets `NoSuchUpload`, so its client sends them again. |
| `service`, its `sandbox` and `engine` | Machine code, and cached modules. |
| `placement/engine.save`, `observe/usage` | Saved demand, and the hours of usage farthest from now. |
| `auth/certificate` | The box's copy of the riders' certificate, when the network's changes or goes. |
| `transport/identity`, `box` | Credentials, the data directory's label and notes of addresses and of the proxy, each replaced atomically. A folder in the label's place is set aside. The mark of unused credentials goes at their first use. |
| `sys/volatile`, `sys/durable` | Notes in memory that nobody has written for long, and temporary files. |
| `cli`, and the Go client | A spooled input. A download replaces the file that the user named, once it is whole, or in place if that is no regular file. |
| `devnet` | `cluster.json`, and claims on ports. |

## What rests on less than proof

- An ordinary holder's vouch is its word, and no more can be had: a thief can keep the bytes until it has passed any test, and then delete them.
  So no such word takes a version's last trusted copy, unless the version may go unkept.
- Trash files go for a shortage of room that has lasted an hour, which may still be a mistake. Nothing can show that it is not, and to keep them would break `--disk-mb`.
- Trash files go for a copy that fits no other way before it is stored. Its source has just sent all of it, but may fail the second time.

An independent check matched this list against the code, and its corrections were then made. It did not check the present rows of `freeRoomOfBadCopy`, `removeTwins` and `fetchTrash`, or the proofs in `ledger.Outcomes` and `MayLetGo`.

## The details, as built in 0.4.0

- The ledger lists publishers' latest 65,536 erasures, for a holder that missed the entry. A version that is older than that list is not copied again if no trusted holder saw its end. [Some deletions](deletions.md#what-rests-on-less-than-proof) can have no proof.
