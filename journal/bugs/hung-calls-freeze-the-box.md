# hung-calls-freeze-the-box: with every read and write of a file held, a box stopped answering altogether

**Found by** an independent check of the fix for [hung-disk](hung-disk.md).

**Showed.** An independent check had `strace` hold a box's `fsync`, `fdatasync`, `pread64` and `pwrite64`. After a while every request there hung, even
those due a 401. It happened only to a box that had been restarted by hand.

**Cause.** Unless `GOMAXPROCS` is set, as `dev` sets it, Go's monitor thread reads the cgroup's limit on CPUs each second, with `pread64`. That was
held too. The same thread takes a core back from a call that blocks, so each hung write then kept its core, until none was left. A disk that really
hangs would not hold that read. But callers of `Replica.Extend` also piled up behind the hung write, about four a second, and that it would cause.

**Fix.** The program is built with `updatemaxprocs=0`, so the monitor reads no file. `Extend` gives up after 10 s, since its entries can be had again.

**Test.** `TestABoxAnswersThoughMoreCallsHangThanItHasCores` in `lab/e2e/disks`, which needs `strace`, and
`TestCallersOfExtendDoNotPileUpBehindAWriteThatHangs` in `internal/ledger/replica`. Both fail without the fix.

**Cost.** A box follows a new limit on its CPUs only when it is restarted. Its pools of workers were sized at the start already.

**Attack.** An independent tester held the same four calls of a real voter for 70 s, under publishes, after a restart by hand. It answered all 274 requests that need no disk, every publish at another box was taken, and it was ready again once it was let go.
