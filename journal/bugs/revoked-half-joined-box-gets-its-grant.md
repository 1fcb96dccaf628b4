# revoked-half-joined-box-gets-its-grant: a voter with no leader gave the network's keys again to a box that had been revoked

**Found by** an independent check of [a fix](half-joined-box-stops-a-restarted-founder.md), which had widened it from a reboot to any restart.

**Showed.** A trusted box died while joining, and was revoked while one of the voters was down. That voter came back alone, and gave the box its grant again, in 2 runs of 2.
It took the box's own key and a token that had not expired, and the box had been sent those keys once before.

**Cause.** Any box with no leader gave a trusted box's grant again, though only a sole voter waits for such a box.

**Fix.** Only a sole voter does. It can have missed no revocation, unless it was put back from a backup.

**Test.** `TestOneOfSeveralVotersGrantsNothingAgainWithNoLeader` in `internal/transport/enrol` fails without the fix. `TestWithALeaderAHalfJoinedBoxStillNeedsTheLedgersWord` guards the ordinary way.

**Cost.** Among several voters, a box that stopped while joining waits for a leader, as a new one does.
