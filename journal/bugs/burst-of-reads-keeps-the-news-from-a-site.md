# burst-of-reads-keeps-the-news-from-a-site: one second's reads kept the ledger's news from a site for half a minute

**Found by** an independent tester of how lateness spreads.

**Showed.** Riders asked for 1,500 cold clips in 1 s, behind 10 Mbit/s, and left. The link stayed full of their bytes for 35 s more, and news was 26 to 29 s late.

**Cause.** The starts of reads were all asked for at once, and a request can't be called off. Rationing began only once a chunk had taken 1 s, by when all had been asked for.

**Fix.** The ration always holds. A site may ask for 2 MiB before any has come, and a box for 512 KiB at least, or for as much as has come in the last half second.
The other starts wait in the box, where a read whose rider has left is called off. News was then at most 2 s late. The ration goes by a running total, where it had scanned every job at every event.

**Test.** `TestOnlyABurstsWorthOfStartsIsAskedForBeforeAnyHasComeAndTheRestCanBeCalledOff`.

**Cost.** A cold burst on a wide link takes one more round trip for each doubling beyond 2 MiB. Placement's guesses may still fill the link afterwards, but they keep no queue in it.
