# late-one-way-cut-holds-a-read: a read that meets a one-way cut in its last seconds takes over 10 s

**Found by** the test of the fix for [mute-cut-refuses-old-version](mute-cut-refuses-old-version.md), which caused it.

**Showed.** In simulation, a cut came 8.5 s into a read whose holders had answered and sent nothing. It got the older version after 11.6 s.

**Cause.** A holder that is still heard has 3 s before it counts as out of reach.

**Open.** Ending the read in time was the earlier behaviour, and gave 503 with an older version in reach. Giving the holder less time would serve old versions when it is only busy.

To seek the older version early, and serve it at 8 s, would meet the deadline. But until the cut such a read sees only holders that answer and send nothing, as busy ones do, and those get 503 and no old version.
The two differ only by a silence that takes 3 s to show.

**Test.** `TestAReadThatMeetsAOneWayCutInItsLastSecondsEndsWithinTen` in `internal/read/delivery` is expected to fail. Over 14 s, it fails outright.
