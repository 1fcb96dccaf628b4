# returning-box-judges-parts-apart: a box that was off may delete older trash for a version that doesn't fit

**Found by** `lab/trashmodel`, in about one run in a hundred of seed 1.

**Showed.** A box that had been off during a rule deleted one or two small trash files, though it had room for them. The other boxes' copies stayed.

**Cause.** Not proved. A box that finds a large version's parts before it is told of the erasure, or is never told, can't know that they belong together. It then judges them one by one.

**Open.** The model lets such a part go alone, and lets it push others out if its whole version has no room. It judges all else. No test shows the bug at will.
