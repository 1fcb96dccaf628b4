# revoked-half-joined-box-gets-its-grant: a voter with no leader gave the network's keys again to a box that had been revoked

**Found by** an independent check of [a fix](half-joined-box-stops-a-restarted-founder.md), which had widened it from a reboot to any restart.

**Showed.** A trusted box died while joining, and was revoked while one of the voters was down. That voter came back alone, and gave the box its grant again, in 2 runs of 2.
It took the box's own key and a token that had not expired, and the box had been sent those keys once before.

**Cause.** Any box with no leader gave a trusted box's grant again, though only a sole voter waits for such a box.

**Fix.** Only a sole voter does. It can have missed no revocation, unless it was put back from a backup.

**Test.** `TestOneOfSeveralVotersGrantsNothingAgainWithNoLeader` in `internal/transport/enrol` fails without the fix. `TestWithALeaderAHalfJoinedBoxStillNeedsTheLedgersWord` guards the ordinary way.

**Cost.** Among several voters, a box that stopped while joining waits for a leader, as a new one does. So does [a voter that has lost its certificate](voter-without-certificate-waits-for-a-leader.md).

**Attack.** An independent check saw the first test fail without the fix. On real boxes, one of three voters with no leader gave no grant in 12 s after a revocation that it had missed, or an ended token: twice each after a restart, and once each after a reboot.
With a leader both were refused, and a box in good standing was granted. The three forms of [the restarted founder's case](half-joined-box-stops-a-restarted-founder.md) and [the first case](half-joined-box-stops-the-founder.md) passed, once each. A sole voter put back from a backup was not tried.
By reading, a voter waits for a box that does not vote only when it is the sole voter, by the same test that the grant uses, and a box that stopped while joining has no vote.
**One thing got worse.** One of two voters had its `box.crt` removed by hand, kept its key, and applied again with a good token. It got no grant, so there was no leader for the 20 s that it was watched, in 2 runs of 2.
With the fix taken out, a publish passed within 3 s, in 2 of 2. With three voters, or with the file left alone, it passed with the fix too.

**Since.** No box grants a secret with no leader, which `TestNoSecretIsGrantedAgainWithNoLeader` checks. A lost certificate needs no grant.
