# snapshot-meets-old-rot-and-loses-the-ledger: rot in different pages at each box lost the ledger

**Found by** an independent tester of disk faults.

**Showed.** Replacing one disk of three stopped both givers of its snapshot, and none had a ledger afterwards.

**Cause.** A box stopped for a page that only another box wanted. Once all had set their ledgers aside, none offered a manifest.

**Fix.** A giver mends the page, and never stops for it. A box that gets no ledger from others takes back its own: it fetches the damaged pages, and replays its log.

**Test.** `TestBoxesThatAllStartWithADifferentRottenPageMendEachOther`.

**Cost.** None. A page that has rotted at every box is still lost.
