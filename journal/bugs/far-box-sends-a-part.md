# far-box-sends-a-part: long after a version's holders had stopped, a box said 200 and sent only the start

**Found by** an independent check of the promises, among 50 sites.

**Showed.** A box had the start of a clip. Its three holders had been paused for 15 s or 45 s, and the version before was whole in reach.
At 3 of 9 boxes the read got the new version's headers and its start, and was then broken off.

**Cause.** A box [made sure of the last bytes](partial-instead-of-refusal.md) only if it suspected every holder. It has no opinion of a box that it has had no business with,
and in a large network that is most. So not being a suspect was taken for a sign of life.

**Fix.** A read of more than one chunk needs a sign from the last 8 s: a named holder's word that it has the version, or anything from two of the holders.
With none, and unless the site has all of it, the read asks while it fetches its start, and sends nothing before the answer.

**Test.** `TestABoxWithOnlyTheStartOfAClipMakesSureOfHoldersThatItHasNotHeardLately` in `internal/read/delivery`.

**Cost.** Such a read, if its start is in the site and its rest is not, waits one round trip to the nearest copy, where it began at once. In a large network that is most such reads,
unless the version is read at that box more often than every 8 s. Any such miss sends a few more small messages. A fault in the last 8 s can still break a transfer off.

**Attack.** An independent tester reran the case, and all nine boxes gave the version before, whole. Bursts on a thin link with few warm connections got no old version from the new question.
The test fails without the fix.
