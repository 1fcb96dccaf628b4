# held-by-a-claim: a box that claimed a copy and sent nothing held a read, and cost it the older version

**Found by** the independent reviews of `903b918`.

**Showed.** In a cut, a read waited three minutes for a box that said that it had the newest version. A limit in the fetch had cut that to
12 s, but the read was then refused, with the older version on its own disk.

**Cause.** A read's first fetch had no deadline. Each later step believed the same claim again, and a claim that came to nothing counted as
"busy", which holds back older versions.

**Fix.** All of a read's steps share one deadline: 8 s of listening, and 0.6 s each for the fetch that is under way, one search and one more
fetch. Bytes that were claimed and have not come by then are passed over. If the next best is a false claim too, the box serves its own
copy. A transfer that has begun is broken off after 20 s with no bytes from boxes that claim them. And only a named holder's "busy" counts,
or that of a box which one points to.
The simulation then found a search that outlasted the read, across a one-way cut (`-disks`, seed 3488). That too now ends with the box's own copy.

**Test.** `TestAReadFallsBackInTimeFromCopiesThatAreClaimedAndNotSent`, `TestAReadWithNothingToFallBackOnIsRefusedInTime` and
`TestATransferWhoseRestIsClaimedAndNotSentIsBrokenOff` in `internal/read/delivery`, and
`TestABoxThatIsNoHolderCannotHoldASearchBackByBeingBusy` in `internal/read/locate`, which all fail without the fix. The read now gets the
older version, marked stale, in under 10 s.

**Cost.** A link too slow to bring the first bytes in 8.6 s now gives an older version, marked stale, or 503, where the read once waited. On
an uplink that is known to be choked the 8 s grow, up to 30.

**Attack.** An independent check found that [a queue could pass for a claim](queue-brings-old-version.md).
