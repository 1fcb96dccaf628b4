# one-bucket-starves-services: two busy services kept every worker

**Showed.** 40 open calls to one bucket's two services made 9 of 9 calls to another bucket's fail with 504.

**Cause.** A worker went straight to its own service's next caller, and only an idle one could be taken for another service.

**Fix.** When a call ends at a full box, its worker's place goes to a waiting service with a better claim (`sandbox/share.go`). Places are
shared evenly between buckets, and then between a bucket's services. With more services than workers, one that has waited 250 ms with none
takes a turn.

**Test.** `TestProgramsWithAStandingQueueLeaveAnotherItsTurn`, which fails without the fix, and `TestWhoTakesABusyWorkersPlace`, in
`internal/service/sandbox`. The case passes.

**Cost.** A worker's start for each place that changes hands.
