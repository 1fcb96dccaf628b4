# half-joined-box-stops-a-restarted-founder: an only voter and a box that had died while joining waited for each other

**Found by** an independent check of the fix for [first-box-backup-leads-alone](first-box-backup-leads-alone.md), which caused most of it.

**Showed.** The first box of another site died while joining, and the only voter was restarted. There was no leader for as long as it was watched, in 3 runs of 3.
So it was after a reboot, if a trusted site-mate had died while joining too.

**Cause.** The grant was [given again](half-joined-box-stops-the-founder.md) only by a box with no date, and a box keeps the date through a restart. An ordinary box's was given only by the only trusted box, though it is an only *voter* that waits.

**Fix.** It is given again by a box that lacks either the date or a leader, and an ordinary box's by an only voter.

**Test.** `TestAHalfJoinedBoxIsGrantedByOneThatKeptTheDateThroughARestart` and `TestAnOrdinaryOneIsTooButOnlyByTheOnlyVoter` in `internal/transport/enrol` fail without the fix.
The second's last refusal now takes a second voter, where a second trusted box was enough. On real boxes the box now joins, in all three forms of the case.

**Cost.** With no leader, a box whose key is on the roster gets its grant again even if its token has been ended, as it already did after a reboot.
