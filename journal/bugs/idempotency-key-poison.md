# idempotency-key-poison: one header made every voter panic, at every start

**Found by** the independent reviews of `903b918`.

**Showed.** After a rollback whose `Idempotency-Key` was not UTF-8, the bucket's next deploy killed five boxes of six,
and again at each restart.

**Cause.** The key travels as bytes and is stored as a string. CBOR encodes any string, but its default decoder refuses
one that is not UTF-8, and an unreadable row is a panic.

**Fix.** Rows have a decoder of their own, which reads back whatever can be encoded, so a poisoned network starts again
once it is upgraded. Such a key gets 400,
and no leader takes it. A new fuzzer plays entries, flushes, restarts and snapshots. It found this bug from its first
seed, and one more: the empty name, which no leader takes, was confused with the end of the table.

**Test.** `TestAnIdempotencyKeyThatIsNotTextStopsNoBox` and `FuzzHistory` in `internal/ledger/catalog`, which both panic
without the fix. The case prints "every box is running".

**Cost.** None.

**Attack.** An independent check found that the fuzzer seldom changed the roster, and never set a join token or a premise. It now has seeds
for those, and compares rosters too. 4,300 scripts found nothing more. The case passes.
