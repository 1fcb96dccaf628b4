# repair-late-behind-a-second-loss: versions stayed on two copies for two minutes after a wiped box was back

**Found by** an independent run of [the outside check](../audits/outside-check.md), seed 796242 at `3f2be78c`. It breaks P27.

**Showed.** 36 versions were short for 84 to 122 s, once. The box that came back had them again in 4 s. But another of their holders had just been wiped too, and stayed down or cut off.
Seven or eight boxes of 18 were silent, and for a minute there was no leader. Nothing was lost.

**Cause.** Inferred, since the boxes don't log it. A silent holder is replaced at a rate that the whole network shares. With no leader a box can't see what the others use, so it keeps to its own eighteenth.

**Open.** No fix was tried. That rate is what keeps a cut from starting a storm of copies. The judge times the whole shortfall from the first loss, and was left as it is.

**Test.** `TestKnownIssueASmallNetworkWithNoLeaderReplacesAHolderWithinTheMinute` in `internal/custody/rules` is expected to fail. It shows the rate, and not the whole run.
