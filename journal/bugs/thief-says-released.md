# thief-says-released: a stolen box made its site-mate refuse its own old copies in a cut, by saying that a newer one was released

**Found by** an independent check of the fixes for [thief-denies-old-versions](thief-denies-old-versions.md) and [held-by-a-claim](held-by-a-claim.md).

**Showed.** The thief claimed the newest version and sent nothing, and said that the one before had been released. 30 reads of 30 got 503 after 8.6 s, with an older version on the box.

**Cause.** Any box can say that a version was released. A read with time left waited 700 ms for the ledger to bear that out, and then went on. One whose time was up took the word for it, and refused.

**Fix.** Both wait, and then go on. When the time is up, the search's own time counts towards the wait, so the read still ends within 10 s.

**Test.** "nor does a liar's word that the next was released" in `internal/read/version`, which fails without the fix.

**Cost.** A read whose time is up, and whose box can't get the news of a true release in that wait, now gets the older version marked stale, as one with time left did.

**Attack.** An independent tester ran the thief again: all 32 reads got the box's own copy, within 9.3 s. With no cut, two thieves that claimed every version spoilt none of 192 reads.
A true release at the end of a read's time was judged only by reading and by the unit tests.
