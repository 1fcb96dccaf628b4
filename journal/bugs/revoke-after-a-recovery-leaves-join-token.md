# revoke-after-a-recovery-leaves-join-token: revoking a box whose join was given up did not end its join token

**Found by** an independent tester, by reading.

**Showed.** Only in a test. The box [put itself back in the roster](recovery-strands-a-newcomer.md), and was revoked. Its token then admitted another box.

**Cause.** Only the entry that was given up said which token it came by.

**Fix.** The ledger notes that the token is unknown, and that box's revocation ends every join token that was made before it. The box is not asked, since it may be stolen.

**Test.** `TestRevokingABoxWhoseJoinWasGivenUpEndsEveryTokenThatItCouldHaveComeBy` in `internal/ledger/catalog`, which fails without the fix.

**Cost.** Join tokens must be made again after such a revocation, and from then on a box joins only through an upgraded one. A join and a revocation each carry a date.
It goes by the clock that made the token, which may be five minutes fast. So a token could outlast a revocation that came within five minutes of its making.

**Attack.** An independent check saw the test fail with the fix undone, and played the case on real boxes. The old token was refused, also after a restart and through a voter that had returned. One made a few seconds after the revocation admitted a box. A fast clock was not tried.
