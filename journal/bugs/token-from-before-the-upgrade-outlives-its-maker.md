# token-from-before-the-upgrade-outlives-its-maker: tokens that 0.4.0 made named no maker

**Found by** an independent tester of [that mend](token-outlives-its-revoked-maker.md).

**Showed.** After an upgrade, such a token outlived its maker's revocation.

**Cause.** Only this build's tokens had a maker.

**Fix.** As format 7 begins, each live token gets the one that the audit trail has.

**Test.** `TestATokenFromBeforeFormat7GetsItsMakerFromTheAuditTrail`.

**Cost.** A token whose making the trail lacks still names none, as `token ls` shows.
