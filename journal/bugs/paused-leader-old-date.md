# paused-leader-old-date: a leader that had stood still set every box's date back

**Found by** the simulation.

**Showed.** In the simulation (`-disks`, seed 5669 at 66085a0) all five boxes took the date to be 37 s earlier than it was, for 10 s, and
their own right clocks for fast. Such a box honours links that have expired. A pause of an hour did the same by an hour.

**Cause.** A leader was paused between reading the voters' clocks and the commit, and there was no majority to replace it. It woke,
committed the old date and confirmed its lease, and a fresh box takes the log's date for the present.

**Fix.** A leader confirms no lease while the log's date is over 23 s old, by its own clock with any suspension. It logs a new one at once.

**Test.** `TestALeaderThatHasStoodStillVouchesForNoOldDate` in `internal/ledger`, which fails without the fix.

**Cost.** After a long pause, a leader's first lease comes up to 2 s later. Voters whose commits take over 13 s give leases with gaps.

**Attack.** An independent check paused real boxes for 60 s: the leader and a second voter of three, and then every box. Afterwards all 2,285 reads by a link that had expired meanwhile were refused, and as many by a good link were served.
It could not aim the pause between the reading of the clocks and the commit.
