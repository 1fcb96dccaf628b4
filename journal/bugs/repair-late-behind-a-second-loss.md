# repair-late-behind-a-second-loss: versions stayed on two copies for two minutes after a wiped box was back

**Found by** an independent run of [the outside check](../audits/outside-check.md), seed 796242 at `3f2be78c`. It breaks P27.

**Showed.** 36 versions were short for 84 to 122 s, once. The box that came back had them again in 4 s. But another of their holders had just been wiped too, and stayed down or cut off.
Seven or eight boxes of 18 were silent, and for a minute there was no leader. Nothing was lost.

**Cause.** Inferred, since the boxes don't log it. A silent holder is replaced at a rate that the whole network shares. With no leader a box can't see what the others use, so it keeps to its own eighteenth.

**Fix.** The shared rate has gone. With no leader each stand-in fetches at its own pace, which is slow only on the small side of a cut. The run that showed this was not repeated. See [copysets](../copysets.md).

**Test.** `TestWithNoLeaderManyDeadBoxesAreReplacedWithinTheMinute` in `internal/custody/repair`.
