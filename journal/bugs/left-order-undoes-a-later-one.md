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
