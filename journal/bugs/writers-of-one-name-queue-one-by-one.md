# writers-of-one-name-queue-one-by-one: each rival waited for the gate's whole line in turn

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [parked-writes-deadlock-and-are-dropped](parked-writes-deadlock-and-are-dropped.md), which caused it.

**Showed.** 200 clients wrote one name and waited for their answers, while 600 others with their token kept the gate's line full. 105 had
been answered after 40 s. Before that fix, all were in 1 to 2 s.

**Cause.** A parked write may have left unseen, so its token's next one of that name stayed outside the gate until it had been let in.
Each then began at the back of the gate's line.

**Fix.** The next follows as soon as the earlier stands in that line, which keeps their order. Up to 64 of a name may stand there, so
that a flood which turns out to have left doesn't hold up the token's other names.

With that alone, 200 rivals of 600 KB took up to 28 s in some runs, and not 4. Some had reached the gate ahead of earlier ones, and
held all the memory while they waited for those. So a write whose client waits for its answer doesn't wait for a rival that was parked only
after it came to the gate.

**Test.** `TestRivalsStandInTheGatesLineTogether`, `TestRivalsWhoReachTheGateOutOfOrderAreNotLetInOneByOne` and
`TestALongLineWhoseLeavingIsUnseenHoldsUpAnotherNameOnlyBriefly` in `internal/api/writes`. On real boxes the 200 take 2 to 3 s.

**Cost.** A token's other large uploads may wait for about 64 commits of such a flood. A rival that is passed in that way, and turns out
to have left, is refused if the later write has committed.

**Attack.** The first two tests fail without the fix. On real boxes an independent check had the 200 answered in 2.3 s, and 200 rivals of 600 KB in under 4 s at the web port, at the S3 port and under TLS.
At the S3 port, bursts of 100 writes whose clients had left all took effect, in order. Nothing was refused or lost for ffmpeg, `aws s3 sync`, parallel curl or a pool of kept connections, with TLS or without.
