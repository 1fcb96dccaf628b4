# half-joined-box-stops-a-restarted-founder: an only voter and a box that had died while joining waited for each other

**Found by** an independent check of the fix for [first-box-backup-leads-alone](first-box-backup-leads-alone.md), which caused most of it.

**Showed.** The first box of another site died while joining, and the only voter was restarted. There was no leader for as long as it was watched, in 3 runs of 3.
So it was after a reboot, if a trusted site-mate had died while joining too.

**Cause.** The grant was [given again](half-joined-box-stops-the-founder.md) only by a box with no date, and a box keeps the date through a restart. An ordinary box's was given only by the only trusted box, though it is an only *voter* that waits.

**Fix.** It is given again by an only voter that lacks either the date or a leader, and [by no other box](revoked-half-joined-box-gets-its-grant.md).

**Test.** `TestAHalfJoinedBoxIsGrantedByOneThatKeptTheDateThroughARestart` and `TestAnOrdinaryOneIsTooButOnlyByTheOnlyVoter` in `internal/transport/enrol` fail without the fix.
The second's last refusal now takes a second voter, where a second trusted box was enough. On real boxes the box now joins, in all three forms of the case.

**Cost.** From an only voter with no leader, a box whose key is on the roster gets its grant again even if its token has been ended, as it already did after a reboot.

**Attack.** An independent check saw both tests fail without the fix, and reran the three forms on real boxes, once each: a publish passed within about a second.
The changed test is as strict for the new rule: it still fails if any trusted box gives an ordinary one its grant. No test in that package fails if a box that *has* a leader gives a grant again without asking it.
On real boxes, a restarted voter with no majority gave nothing to another key, another name, or a box that it knew to be revoked. With a leader, an ended token and a revoked box were refused.
But that voter gave a half-joined trusted box its grant, with the network's keys, after its token had been ended, and also after **the box had been revoked** while the voter was down, each in 2 runs of 2.
The build before refused both after a restart, and granted both after a reboot, so the fix widens an old gap. It takes the box's own key and a token that has not expired. Once the other voters were back, the revoked box's certificate was refused, but it kept the keys.

**Since.** That fix and its tests are gone. The first box of a new network [waits for nobody](../three-to-five-voters.md).
