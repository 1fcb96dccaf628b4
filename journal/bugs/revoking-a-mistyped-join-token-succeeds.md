# revoking-a-mistyped-join-token-succeeds: the revocation of a mistyped join token succeeded, and ended nothing

**Found by** an independent tester of the operator's tools.

**Showed.** The real token then admitted a trusted box.

**Cause.** The command sent only a hash, and any was taken.

**Fix.** It sends the token too, and the box checks that the network made it.

**Test.** `TestTheRevocationOfAMistypedJoinTokenIsRefused` in `internal/box`.

**Cost.** None.
