# late-box-holds-a-closed-buckets-read-twice: a read was held for 18 s

**Found by** an independent tester of [an earlier mend](crowded-late-box-calls-a-public-file-private.md).

**Showed.** On a thin link after a heal, reads of a bucket that had closed waited twice, and often got 503.

**Cause.** With an excerpt in hand, the gate asked for another, of the bucket alone, and its 9 s began again.

**Fix.** It goes by the one that it has, and passes on the time already spent.

**Test.** `TestAReadThatAnExcerptRefusesNeedsNoSecondExcerptAndNoSecondWait`.

**Cost.** None.
