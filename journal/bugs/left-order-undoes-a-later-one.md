# left-order-undoes-a-later-one: an order that was under way when its client left made a private bucket public again

**Found by** an independent check of the fix for [refused-write-lands-after-a-later-one](refused-write-lands-after-a-later-one.md).

**Showed.** A trusted box was cut off for 2 to 4 s. A client there sent `private: false`, and gave up after 2 s. It then had `private: true` confirmed at the same box.
The bucket ended public, in 12 of 20 rounds of 16 buckets. In a simulated network an ordinary box's drain came back on in the same way, after it had been called off.

**Cause.** An order goes on when its client has left. The box had not given it up, so had not called it off, and the later order overtook it. Writes of names have a turn at the port, but orders had none.
And an ordinary box called nothing off, since it may not publish.

**Fix.** An order waits for its box's earlier ones about the same setting, bucket or box, unless they say the same (`internal/ledger/orders.go`). A revocation of a box, or a purge, can't be undone, and waits for none of those.
An ordinary box calls an order off by announcing itself again, under that order's ID. An order takes its turn when it reaches the box's ledger, a moment after its client was last seen to be there.

**Test.** `TestAnOrderThatIsStillUnderWayUndoesNoLaterOneAtItsBox` and `TestAnOrdinaryBoxsDrainStaysOffOnceItIsCalledOff` in `internal/ledger` fail without the fix. On real boxes none of 20 rounds shows it.

**Cost.** A box commits different orders about one thing one at a time. One that is stuck holds the next up for as much as 20 s, and that may then get 503.

**Attack.** An independent check saw both tests fail without the fix. With the leader on the build before, real boxes showed the bug in none of 14 rounds. An ordinary box's drain stayed off in 8 cuts under such voters,
and no drain that was left at a paused box came back on, in 20 tries. Behind 30 open changes of a bucket, a token's revocation took 0.1 s, and `private: true` 3.7 s.
It found that those changes go on after their key is revoked, and that the fix let them undo a later order at another box (revoked-keys-queued-orders-undo-a-later-one).
And a `DeleteBucket` whose client had left undid a later `CreateBucket`, 11 times of 20, as before the fix (left-delete-bucket-undoes-create-bucket).
