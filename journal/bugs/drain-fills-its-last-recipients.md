# drain-fills-its-last-recipients: a drain in a nearly full network stopped, though the other disks had room between them

**Found by** an independent check.

**Showed.** Five boxes were 75% full, and one was drained. It stopped with two copies left (seven in another run). Two of the others were full, and two were at 88%, but those held the same versions already.
Every version kept its floor, and the command went on showing what was left. A like drain among six boxes ended, with two of them full.

**Cause.** A drain gives each copy to the first box that a repair would choose, until that disk is full. It doesn't know how full the others are, nor which copies have the fewest places to go.
So copies that could have gone elsewhere take the only room that later ones can use.

**Open.** No fix was tried, since none is small. Room has to be made by moving a third box's copies, or the drain planned from every disk's fill, which no box learns.
Evening out makes no such room while every other disk is over 85% full. [The guide](../../docs/guides/operations.md#retiring-a-box) asks for a floor under half of the disks, and gives the way out: add a box, or call the drain off.

**Test.** `TestADrainEndsIfTheOtherDisksHaveRoomBetweenThem` in `internal/custody/repair`, which is expected to fail.

**Cost.** None.
