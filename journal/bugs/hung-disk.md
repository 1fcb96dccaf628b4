# hung-disk: a box whose disk hung was never replaced, and its readers hung too

**Found by** the independent reviews of `903b918`.

**Showed.** With a mount that never answers over one box's `floor/`, a read there got nothing in 45 s. Two minutes later 15 versions were still on two
working disks, and `status` said "Nothing is wrong".

**Cause.** Only an error counted against a disk. Comparisons are answered from memory, the scrub just blocked, and a read of a local copy had no
deadline.

**Fix.** Floor and demand copies share one `store.Watchdog`. It gives a read up after 5 s, which is then a miss like any other, and tries no more
files once three hang. A change is never given up, since it could take effect later, but is overdue after 20 s. While any call is overdue the disk is
sick, in `status` and `disk_sick`. The box then refuses new copies and is unsure of those that it has, so they [use up the grace](blind-holder.md).
Nothing is condemned, and all counts again when the disk answers.

**Test.** `TestABoxWhoseDiskHangsSaysSoAndIsReplacedUntilItAnswersAgain` in `internal/custody/repair`, which fails without the fix, and
`watchdog_test.go` in `internal/custody/store`. The case prints "its copies were made again, and its riders answered".
`TestADiskHangs` in `lab/faults` has real writes hang under load.

**Cost.** A read that misses the page cache costs a goroutine and a copy of its chunk, and hashing opens a file once for each chunk. A disk that takes
over 20 s for a sync refuses publishes meanwhile. On NFS, FUSE and
the like, where even opening a cached file can hang, every read takes the slower path.

**Attack.** An independent check held all of a box's reads, writes and syncs, the ledger's too, and every request there hung:
[hung-calls-freeze-the-box](hung-calls-freeze-the-box.md). It also found [hung-last-copy-revoked](hung-last-copy-revoked.md). Both are fixed.
