# stolen-stand-in-has-a-thin-links-time: a thief slows a repair by more than the minute that is promised

**Found by** the developer of [the deadline](stolen-stand-in-is-always-still-fetching.md).

**Showed.** A stolen stand-in is replaced after two minutes, and two more for each megabyte that it was given. For a gigabyte that is 35 hours.

**Cause.** It gets the time of the thinnest link that an honest box would not give up on, and gets it twice, since the leader takes no co-holder's word for the wait.
There is no deadline without a leader, or once a copyset has six former holders.

**Open.** A shorter deadline replaces honest boxes on thin links. One that goes by the progress that a box reports rests on its word again. It would take a proof of progress, by challenges, which was not built.

**Test.** `TestAStolenStandInSlowsARepairByOnlyAboutAMinute` is expected to fail.

**Cost.** None.
