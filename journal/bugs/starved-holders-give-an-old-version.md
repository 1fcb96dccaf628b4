# starved-holders-give-an-old-version: with no cut, a box served an old version because its holders were short of CPU

**Found by** the run among 4,000 boxes.

**Showed.** Among 4,000 boxes, one served the version before, marked stale, 11.1 s after the acknowledgement. On one machine it shows once every box with a copy runs for 50 ms in each 7 s.

**Cause.** A holder that ignored a question for 1 to 2.5 s counted as out of reach, as one does that is paused or cut off.

**Fix.** A box whose lag reaches half a second tells all its peers that it is *stalling*, until it runs freely again. While that connection lasts, a question waits for it, and
it counts as in touch. So the read gets the newest version, or 503. A connection's own life would not do as the sign: a paused box's kernel keeps it open.

**Test.** `TestHoldersThatRunOnlyInSnatchesGetNoReaderAnOlderVersion` in `internal/read/delivery`, and `TestABoxThatRunsOnlyInSnatchesTellsOtherSitesUntilItsConnectionIsLost` in `internal/transport/mesh`.

**Cost.** If such a holder is then cut off, reads wait for its connection to end, which takes 8 s. Until a holder has had one turn on a connection of its own, or if it is silent
for 8 s, nothing tells it from one that is paused, and the read still falls back.
