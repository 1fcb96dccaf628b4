# paused-keeper-rests-too-long: a lost kept copy was not replaced for minutes

**Found by** the simulation, in one seed of 1,000.

**Showed.** A keeper's disk was emptied, and 200 s later one version was still on trusted boxes in one site. Its floor was whole.

**Cause.** A keeper rests for ten times as long as its last sweep took. The one in charge had been paused for 25 s in the middle of a sweep.

**Fix.** Each page of a sweep counts for half a second at most.

**Test.** `go run ./lab/sim/soak -seed 5200095`.

**Cost.** None.
