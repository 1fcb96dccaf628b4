# slow-origin-stops-a-service: a service that opened a few files from a slow origin got 504

**Found by** an independent tester of the fix for [service-ignores-a-purge](service-ignores-a-purge.md), which caused it.

**Showed.** The origin took 0.2 s, and a service opened 40 overdue files that the box had. Every call ran out of time. With an origin that hung, five files were enough.

**Cause.** Each file waited up to a second for its refresh, and that counts against the call's 5 s.

**Fix.** A call waits for its origin only during its first second. After that an overdue file's refresh is begun, the copy is used, and the answer is marked stale.

**Test.** `TestAReaderWhoseTimeIsUpTakesItsCopyAndLeavesTheRefreshToGoOn` in `internal/read/origin`, which fails without the deadline. Only the case shows that a service sets it, and that passes.

**Cost.** A long call may read a purged file once more, marked stale.

**Attack.** An independent tester called a service that opens 40 files 22 times on real boxes, while the origin changed them all and took from no time to 100 s.
Every call was answered in about a second or less, and each that had an old file was marked stale.
