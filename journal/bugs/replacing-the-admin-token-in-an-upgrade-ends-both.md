# replacing-the-admin-token-in-an-upgrade-ends-both: a rotation in mid-upgrade left no admin token

**Found by** an independent tester of [that mend](token-outlives-its-revoked-maker.md).

**Showed.** The successor was made at an upgraded box, and revoked its maker at one of 0.4.0. Once all were upgraded, both had ended.

**Cause.** 0.4.0 spares no successor, and its revocation counted like this build's.

**Fix.** Only a revocation that says so ends the tokens that came from it. During an upgrade this build also revokes each by its own setting, so that both releases agree on which admins are left.

**Test.** `TestTheLastReleasesRevocationEndsNoOtherTokenAndNorDoesItsRepeat`, `TestARevocationCanBeSpeltOutForTheLastRelease`.

**Cost.** None.
