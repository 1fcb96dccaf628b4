# hung-disk-hangs-lent-reads: at a box whose disk hung, reads of names that had changed hung too

**Found by** the outside check, seed 2642, among 50 sites.

**Showed.** 1,320 reads at one box waited 30 s, with over 2,100 goroutines on one mutex.

**Cause.** Such a box falls behind, and is lent records. It [keeps each on disk](heal-refuses-everything.md) before it answers by it, and waited for that with no limit.

**Fix.** A read waits 2 s for the disk, and then goes on as if there were no loan. Once a write has taken that long, the others don't wait at all. One goroutine stays with the disk.

**Test.** `TestADiskThatHangsRefusesLoansAndHoldsNoRead` in `internal/ledger/borrowed`, which deadlocks without the limit. The case passes.

**Cost.** A box that is behind, and whose syncs take over 2 s, refuses a changed name that it would have served late.

**Attack.** An independent tester found nothing by reading, and hung no real disk. The test deadlocks without the limit.
Another hung a real box's folder of loans, and then its whole data folder, under a mount that never answers. All 88 reads of changed names got 503 within 9.2 s, an unchanged name was served, and loans worked again
once the mount was gone. Names whose loans were already on disk were refused too.
