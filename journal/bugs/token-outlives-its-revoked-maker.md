# token-outlives-its-revoked-maker: a leaked token's own tokens lived on

**Found by** an independent tester of the operator's tools.

**Showed.** An admin token that a revoked one had made still published.

**Cause.** A grant copied its maker's expiry, and didn't say who that was.

**Fix.** A grant names its maker, and is revoked if any token behind it is. Only the token that gives the order is spared. [The options](../what-a-token-leaves.md).

**Test.** `TestARevocationEndsEveryTokenThatCameFromItsToken`, `TestOnlyTheTokenThatOrdersItsMakersRevocationOutlastsIt`, `TestFromFormat7NoRequestTakesEffectAfterItsTokensMakerIsRevoked`.

**Cost.** Replacing an admin token now ends the others that it made.
