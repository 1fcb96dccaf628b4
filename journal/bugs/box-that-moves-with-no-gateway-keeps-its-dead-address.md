# box-that-moves-with-no-gateway-keeps-its-dead-address: a box that gets a new lease in a cut goes on giving its old address

**Found by** an independent tester.

**Showed.** With no gateway in the lease, both of a venue's boxes sent riders to the address that one had lost.

**Cause.** A box finds its address by the route to a trusted box. With none it keeps the last, even if its host no longer has that.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueABoxFollowsANewLeaseThatHasNoGateway` in `internal/transport/address` is expected to fail.
