# one-bucket-starves-services: one bucket's busy services kept every worker

**Found by** the independent reviews of `903b918`.

**Showed.** 40 open calls to one bucket's two services made 9 of 9 calls to another bucket's fail with 504. By reading, one bucket could
also keep all 16 places for services, and all 2,048 for calls.

**Cause.** A worker went straight to its own service's next caller, and only an idle one could be taken for another service. Likewise only a
service with no call in hand could be evicted.

**Fix.** All three are shared by bucket. When a call ends at a full box, its worker's place goes to a waiting service with a better claim
(`sandbox/share.go`): evenly between buckets, and then between a bucket's services. With more services than workers, one that has waited 250
ms with none takes a turn. The bucket with most services makes way for a newcomer, and a bucket has no more calls in hand than it leaves
free (`share.go`).

**Test.** `TestProgramsWithAStandingQueueLeaveAnotherItsTurn` in `internal/service/sandbox`, and
`TestOneBucketsCallersCannotKeepAnotherBucketsServiceOffABox` and `TestOneBucketsCallersLeaveRoomForAnothers` in `internal/service`, which
fail without the fix. The case passes.

**Cost.** A worker's start for each place that changes hands. One bucket may have 1,024 calls in hand at a box, and not 2,048.

**Attack.** An independent check reran the case. One bucket could still [keep both compilers](slow-module-keeps-a-compiler.md), and the
first test failed by chance because [a worker outlived it](worker-outlives-its-box.md). Both are mended.
