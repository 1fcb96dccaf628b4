# origin-ignores-prefer-wait: in a bucket with an origin, a read that asked to wait was refused at once in a cut

**Found by** the outside check, seed 70411.

**Showed.** A cut-off box refused `Prefer: wait=40` for a name that it didn't know, after 1 to 3 s. In a plain bucket it held the read, and served it at the heal.

**Cause.** The failure to reach a puller ended the read before it came to the part that holds reads.

**Fix.** Such a read is held there, as one whose name the box can't tell of, and then asks again.

**Test.** `TestAReadThatWouldRatherWaitIsHeldWhileNoPullerIsInReach` in `internal/read/origin`, which fails without the fix. On real boxes both reads were served within 2 s of the heal.

**Cost.** A read whose name the box knows as deleted, or whose box is in touch with all but the pullers, looks twice a second, and gets no interim answers. An origin that is down or busy is still reported at once.

**Attack.** Its test fails with the fix undone. An independent check read the change, and ran the case again on real boxes, where the held reads were served. It found nothing.
