# tries-with-one-key-race: a retry got 409 and its first try then wrote, or both sent their POST

**Found by** a developer of services, by reading, and the independent check of the promises.

**Showed.** Two tries with one `Idempotency-Key`, at two boxes, each charged the rider. A 409 said that nothing was written while the other could still commit.

**Cause.** A key was claimed only in one box's memory.

**Fix.** The ledger orders a key's tries by numbered receipts. A try takes the next to write, to send its first request, or to be answered 409, and that ends the others.

**Test.** `tries_test.go` in `internal/service/transact`, and `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** A second receipt for each call with a key, and an entry before its first unsafe request or its 409. If a box dies while its call sends, retries get 503 for up to 25 s.
