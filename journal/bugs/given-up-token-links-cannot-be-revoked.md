# given-up-token-links-cannot-be-revoked: no command could end the links of a token that a recovery had given up

**Found by** an independent check.

**Showed.** A signer's token was made, signed a link, and was revoked. A forced recovery gave both orders up. The link opened the private bucket again, and `token revoke` said that there was no such token.
Likewise a box whose join and revocation were given up could not be revoked until it had enrolled itself again, and been given private files.

**Cause.** A link or a certificate is good unless its holder is known to be revoked, and only what the ledger knew could be revoked.

**Fix.** `token revoke` records any well-formed ID as revoked. After a recovery or a restore, `revoke --force` does so for any name. Both still answer 404, and say what they did:
to report success for a slip of the finger would leave the real one in, unnoticed.
To refuse every link of an unknown signer was set aside. A box that is behind can't tell such a token from a new one.

**Test.** `TestATokenThatARecoveryGaveUpCanStillBeRevoked` and `TestABoxWhoseJoinARecoveryGaveUpIsShutOutByForce` in `internal/frontend/admin`, which fail without the fix.

**Cost.** A mistyped ID stays in `token ls`, as revoked. After a recovery, a name that is mistyped with `--force` can never be used. The join token of such a box has to be revoked by itself.

**Attack.** An independent check reran both cases on real boxes. The link got 403 at all four, and the box was not let in, nor given any of 20 private files. Both tests failed with the fix undone.
It found an order that can't be made good afterwards (recovery-resumes-a-lifted-retention): with `retain --off` given up, 19 of 20 versions were deleted within 10 s of the start.
Retention also deleted a file that a given-up deploy had reused (given-up-deploy-loses-a-reused-file).
