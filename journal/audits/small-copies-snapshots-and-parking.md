# The log of small copies, early entries, parked connections and write-offs

An independent check, by one who wrote none of them. It read the code, and ran networks of three to six real boxes on crowded cores.

## Found and mended

Each has a test that failed before.

| what happened | mend | test in |
| --- | --- | --- |
| Three boxes lost power in mid-upgrade, and went back to 0.3.0, which can't read the log. Acknowledged versions were empty files, and got 503. | The log is used only from format 6, when there is no going back. | `lab/e2e/upgrade` |
| A settling failed its syncs, and was tried again. Linux reports a lost write once, so the second sync passed, and the log's copy was dropped. | Such a file is first written again from the log, or else condemned. | `custody/store`, on a simulated disk |
| A start on a full disk could not restore a torn kept copy. It dropped the log's bytes, and the empty file counted. | It stays in the log until it is restored, as a floor copy does. | the same |
| A snapshot is visible several syncs before its watchers are told. Meanwhile a trusted box took what a rule had erased for a failed upload. It deleted its file, and would have written the others off. | An outcome says that a snapshot is being installed, and the file is then judged as unseen. | `custody/keep`, `ledger` |
| In a line of 64 newcomers or more, a playlist could be begun before its segment, and so not wait for it. | A plain `PUT` or `DELETE` keeps its place. | `httpd/server` |

A start also compares each logged file with the medium, and no longer with the page cache. That has no test.

## Held

- `lab/powerloss`, twice with fresh draws: six cuts of six boxes, which took 26 to 102 versions' plain files each, and six cuts of a reader's box.
- A power cut of three boxes, and then one log torn or rotten, or all three disks full. Every version was read at every box, `fsck` was clean, and an erased one was on no disk.
  A box whose file system had gone read-only refused to start, since it could not open its ledger. After a remount it had every copy.
- 120 parked connections: pipelined writes that were split at 100 different bytes kept their order, and an abandoned write undid no later one.
  A stop finished the write that was under way, and closed the rest.
- By reading only: the slots of `progress`, passing on, pushes and the catalogue's snapshots. A poll gives and confirms only synced positions.

Not tried: a backup, restore, recovery or drain just after a cut, a busy service on one thread, and parked HTTP/2. Whether one request can see two positions was not traced through the frontends.
