# revoked-keys-orders-are-proposed-again: a revoked key's orders went to a new leader, and undid the administrator's

**Found by** an independent check of the fix for [revoked-keys-queued-orders-undo-a-later-one](revoked-keys-queued-orders-undo-a-later-one.md), which missed it.

**Showed.** An S3 key had 32 copies of one lifecycle open at a box. It was revoked, the leader was killed, and the lifecycle's removal was confirmed at another box.
The bucket ended with the revoked key's expiry of a day, in 6 of 8 rounds.

**Cause.** Orders that say the same take no turns, so all had passed their check and were waiting at the leader. The box proposed them to the next one unchecked.

**Fix.** The token and the client are checked before each further attempt. If that fails the order is called off, and gets 503, since the first attempt may have been committed.
A box hears of a new leader from the log, and so after every revocation that the old one committed. Revocations themselves have no such check, and still go on to their end.

**Test.** `TestAnOrderWhoseProvisoHasFailedIsNotProposedToTheNextLeader` in `internal/ledger` fails without the fix. On real boxes none of 4 rounds shows it.

**Cost.** An order whose client has left is no longer carried through a change of leader, or a leader's refusal.
Orders that a living leader has already are not called back. They commit for some seconds after the revocation, and the administrator's waits behind them.

**Attack.** An independent check saw the test fail without the fix. On real boxes it gave 32 orders with a good token just as the leader was killed, paused or stopped. All were confirmed, as on `3bf9247d`. It did not rerun the case of the revoked key.
