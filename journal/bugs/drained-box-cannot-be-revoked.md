# drained-box-cannot-be-revoked: a stolen box that left the roster could not be shut out

**Found by** the independent reviews of `903b918`.

**Showed.** `revoke` said that there was no such box, and the box fetched a private object that was published 12 s later.

**Cause.** The admin port revoked only members, while the mesh lets in any certificate that is not revoked. Nothing showed such
boxes.

**Fix.** `revoke` takes a box that has left, and `tidewater status` lists all such boxes until they are revoked. They are not
simply refused, since a box that is drained must hear of its own removal before it can say that it may be switched off.

**Test.** `TestABoxThatHasLeftIsListedUntilItIsRevoked` in `internal/box`, which fails without the fix. The case prints "the box
that left was shut out".

**Cost.** One more step in retiring a box. A new field, `unrevoked`, in `/v1/status`.

**Attack.** An independent check saw the test fail with the fix taken out, and the case pass. It tried nothing more.
