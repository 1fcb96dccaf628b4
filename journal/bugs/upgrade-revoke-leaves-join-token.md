# upgrade-revoke-leaves-join-token: revoking a box that had joined before the upgrade did not end its join token

**Found by** an independent tester of the operator's tools.

**Showed.** A box joined under `903b918`, the network was upgraded, and the box was revoked. Its token then admitted a stranger.

**Cause.** That build did not record which token a box came by.

**Fix.** A token that such a build made is refused. It has no nonce.

**Test.** `TestAJoinTokenThatNoRevocationCouldEndIsRefused` in `internal/transport/identity`, which fails without the fix.

**Cost.** Join tokens must be made again after the upgrade.

**Attack.** An independent tester upgraded a network from `903b918`, and each trusted box then refused the old token.
A box that still had that token in its command started, on a new disk too, and a new token worked. The test fails without the fix.
