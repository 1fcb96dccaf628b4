# thief-stalls-repair: a stolen box could slow a repair eightfold, keep a drain from ever finishing, and block a rescue

**Found by** the independent reviews of `903b918`.

**Showed.** By reading, and then in simulated time. It stayed just inside each timeout, for every version in turn. It held a drain for ever by adding
names, by never re-reading its copy, or as a successor with a false consent or no copy. And its claim to a lost version, or its empty yes to taking
one, kept a demand copy from being made into a floor.

**Cause.** Each of these waited on one box's word, and went back to the same box after it had failed.

**Fix.** A box that is 5 s late with anything is asked last for ten minutes, and a repair waits only 2 s for its answers (`repair/slow.go`). A holder
that lets go waits only for the names of those who stay to spread, which is what `move.pml` has always modelled, and the count now checks that too. If
the names are full, a named box is recruited first. A drain's next try does without a holder that didn't vouch. An audit wants the word of two
holders, treats one that stays alone for 90 s as silent, and asks no recipient twice.

A stand-in was still found to be slow only when it answered, so the first 32 copies waited a minute. Now a repair gives its first choice 15 s, besides the time for the bytes, and then asks the next.
A box that is named, or known to be slow, and every later choice, has the full time. So behind a thin link only the copies that were under way are tried twice, once in ten minutes.

**Test.** `stall_test.go` in `internal/custody/repair`, whose tests of thieves fail without the fix. There is no outside case.

**Cost.** An audit asks two holders where it asked one, so it takes twice as long to come round. A slow honest stand-in is passed over too, which
spreads a copyset's versions. A thief still delays the first 32 copies by 15 s, or by a minute if it is a holder that is owed them back, and by vouching for a copy that it has thrown away it still costs
that one copy, which no challenge can prevent, since it can fetch the bytes to order.

**Attack.** An independent check read the count against `move.pml`. Each witness must be named and not resigning when it answers, as there. Its name
must have spread both before the count and after it, which is no weaker.

**Attack.** An independent tester had two holders repair 200 and 150 versions of 400 KB through one link of 4 Mbit/s, with 10 and 23 boxes to choose from. Both repairs ended, in 384 and 282 s, against 323 s each without the wait of 15 s. With it or without, the link carried 1.7 to 2 times the versions' bytes.
