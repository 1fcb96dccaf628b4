# revoked-keys-queued-orders-undo-a-later-one: a revoked key's waiting orders landed on top of the administrator's

**Found by** an independent check of the fix for [left-order-undoes-a-later-one](left-order-undoes-a-later-one.md), which caused it.

**Showed.** An S3 key had 10 to 200 different lifecycles open at one box. It was revoked, and a second later the lifecycle's removal was confirmed at another box.
The bucket ended with the revoked key's expiry of a day, in 9 of 9 rounds, with no fault.

**Cause.** The token and the client were checked before an order waited for its turn, which may take 20 s. That line is at one box, so orders at others overtake it.

**Fix.** Both ports hand their check to the ledger (`internal/ledger/proviso`), which runs it once the order has had its turn and the box's call-offs are committed.
An order that has been proposed by then is not called back.

**Test.** `TestAnOrderWhoseProvisoFailsWhileItWaitsIsNotProposed` in `internal/ledger`, `TestAKeyThatIsRevokedWhileItsOrderWaitsChangesNothing` in `internal/frontend/s3`
and `TestAnOrderThatWaitsEndsWithItsClientOrItsToken` in `internal/frontend/admin` fail without the fix. On real boxes no round shows it.

**Cost.** An order whose client leaves while it waits is no longer carried out.

**Attack.** An independent check saw the three tests fail without the fix. On real boxes it found nothing wrongly refused: 24 revocations took effect, half of them by the token itself and 16 with their client gone,
and so did ten pipelined orders, and orders that waited 6 s for their turn. A revoked S3 key's 30 different orders, and a revoked admin's 100, undid nothing. But orders that say the same take no turns, and commit for up to 7 s after the revocation.
If the leader is killed then, they are proposed again unchecked, which undid the administrator's order in 6 of 8 rounds, and in 4 of 4 before the fix (revoked-keys-orders-are-proposed-again).
