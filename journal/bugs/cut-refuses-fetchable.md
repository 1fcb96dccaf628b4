# cut-refuses-fetchable: behind a cut, a box threw away a fetch that worked

**Found by** the independent reviews of `903b918`.

**Showed.** Two sites were cut off together. One refused maps that the other had whole, and then served each when asked by its number.

**Cause.** Only a piece's lead hears of the neighbours' copies. The search looked at the first piece only, and counted another site's box
only if it had everything.

**Fix.** See [partial-instead-of-refusal](partial-instead-of-refusal.md).

**Test.** `TestEveryBoxServesWhatANeighbourBehindTheSameCutHasRead` in `internal/read/delivery`, which fails without the fix. The case
prints "served".

**Cost.** No more than there.

**Attack.** An independent tester cut off two sites of real boxes together, and asked both boxes of one for 12 maps that the other had read, plain or
compressed. All were served.
