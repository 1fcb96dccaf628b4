# late-order-undoes-a-later-one: an order that its client had given up on made a private bucket public again

**Found by** an independent tester of the operator's tools, by reading. Another showed it on real boxes.

**Showed.** `private: false` was sent to a paused box, and its client gave up. `private: true` was then confirmed at another. When the first box resumed, up to 45 s later, the bucket became public, in 8 tries of 8.

**Cause.** An order was carried out whether or not its client was there, and its lifetime began only when the box got to it.

**Fix.** Once the box is in touch, it begins an order only if the client is still waiting. A revocation can undo nothing, so that goes ahead as before.
An order that had been begun, and whose answer was lost, may still commit in the 30 s of its lifetime, as any write may.

**Test.** `TestOnlyARevocationIsCarriedOutForAClientThatHasGivenUp` in `internal/frontend/admin` fails without the fix. The case passes, also with both orders sent to one box.

**Cost.** A client that sends an order and closes its connection, even for writing only, may not have it carried out. The command line always waits.

**Attack.** An independent check saw the test fail without the fix, and the case pass. Over TLS, it left 48 orders at a paused box, by closing an HTTP/1.1 or HTTP/2 connection or by cancelling the stream. None was carried out, and all 16 that were awaited were.
A drain that was given up and then called off stayed off, 6 times of 6. **It found a sibling, late-s3-setting-undoes-a-later-one:** a lifecycle or CORS setting that is left at the S3 port still undoes a later one, in 4 tries of 4, as at `bfbcca63`.
