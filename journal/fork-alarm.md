# Proof of a fork commits an alarm

**Problem.** A signed head that the voters' log contradicts stopped Raft. That kept numbers from being given twice, but a thief with one such head could not be revoked, and only a forced recovery ended the stop.

**Decision.** The leader commits the proof as an entry. From there the catalogue refuses whatever makes or releases a version, and every box marks its answers stale, since the other branch may have newer ones.
Orders still work. `tidewater dismiss-fork` keeps this branch, and `tidewater recover` supersedes both.

A head that is only *beyond* the log is proof once a leader has confirmed, after it was shown, that nothing is missing. Voters that have had no leader since they started still wait for those entries, since no fork has happened yet.

## What a dismissal covers

Whoever has one head of a branch has all before it, and a head says only its position, term and hash. These were weighed by reasoning, and only the last two were built.

| a branch is known by | why not |
| --- | --- |
| the head that was shown | A thief has thousands, and each would need an order. |
| the box that showed it | That box could never prove a later fork, and each honest box of the branch would need an order. |
| its term | One order for each leader that the branch had. |
| its epoch | A real fork after the dismissal would pass unnoticed. |
| its term, and all that can't descend from the alarm: a lower term or position | Used before format 5. A third branch that is older than the alarm was dismissed with the second. |
| **its term, and all from the same witness that can't descend from the alarm** | Taken. A fork after the alarm still raises its own. |

So a branch whose boxes show heads of several leaders needs an order for each that is shown only later. Revoking the witness ends that.

## What still stops a voter

One whose own history has no leader, and is contradicted by a trusted box whose history has one. It is the stray, and Raft must not mix two logs. No ordinary box can cause that.
