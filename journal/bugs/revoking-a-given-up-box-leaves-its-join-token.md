# revoking-a-given-up-box-leaves-its-join-token: revoking a box whose join was given up left its join token good

**Found by** an independent tester of backups.

**Showed.** After a restore and `revoke --force`, the token admitted another box.

**Cause.** Earlier tokens were ended only if that box had come back first.

**Fix.** From format 5, in a ledger that has been recovered, revoking an unknown box ends them too.

**Test.** `TestRevokingABoxWhoseJoinARecoveryGaveUpEndsEarlierJoinTokensThoughItStayedAway` in `internal/ledger`.

**Cost.** A mistyped name, with `--force`, ends them as well.
