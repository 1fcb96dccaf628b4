# failed-write-back-is-taken-for-synced: a disk that refused writes for 2 s left 90 versions on two copies, uncounted

**Found by** an independent check of what the code assumes of the kernel.

**Showed.** 90 small text files were published just before a thin volume's pool filled. The box deleted the log that had their only good bytes, and went on counting the files.

**Cause.** A settling called `syncfs` once for each folder, and believed it. Linux reports a failed write-back to one such call, whoever makes it, and to none before 5.8. `encoded/` got the error, and `floor/` passed.

**Fix.** Only a file's own sync vouches for it. `syncfs` now just gives those a head start, and its result is not read. After any failure every file that is then logged is written again from the log.

A reading of every other sync found three more of the kind. A trash file's failed sync was tried again, and then passed. Intents whose sync failed were never written again.
The ledger's logs were read from memory at a start, which may have frames that the disk refused: they are now read from the medium. The first and the last of those have no test.

| 3,000 files on ext4, three runs | time after `syncfs` | processor time in all |
| --- | --- | --- |
| `syncfs` alone, as before | | 4 to 30 ms |
| **and then each file's sync** | 103 to 209 ms | 115 to 197 ms |
| and then `sync_file_range` on each | 9 to 11 ms | 25 to 31 ms |
| each file's sync alone | 260 to 349 ms | 246 to 346 ms |

`sync_file_range` is cheaper, but promises nothing on a stacked or remote file system. One descriptor for every `syncfs` would need the kernel's version, and a folder that is a link to another volume would escape it.

**Test.** `writeback_test.go` in `internal/custody/store`.

**Cost.** About 50 µs of processor time for each small copy, after the publish has been answered.
