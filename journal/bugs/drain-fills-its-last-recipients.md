# drain-fills-its-last-recipients: a drain in a nearly full network stopped, though the other disks had room between them

**Found by** an independent check.

**Showed.** Five boxes were 75% full, and one was drained. It stopped with two copies left (seven in another run). Two of the others were full, and two were at 88%, but those held the same versions already.
Every version kept its floor, and the command went on showing what was left. A like drain among six boxes ended, with two of them full.

**Cause.** A drain gives each copy to the first box that a repair would choose, until that disk is full. It doesn't know how full the others are, nor which copies have the fewest places to go.
So copies that could have gone elsewhere take the only room that later ones can use.

**Fix.** The leader plans a drain from every disk's fill: the copysets with the fewest places first, each to the emptiest box. One that can't fit is refused at the start. See [copysets](../copysets.md).

**Test.** `TestADrainEndsIfTheOtherDisksHaveRoomBetweenThem` in `internal/custody/repair`.
