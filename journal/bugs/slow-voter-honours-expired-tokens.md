# slow-voter-honours-expired-tokens: with one voter dead, one slow clock set the date

**Found by** an independent tester of wrong clocks.

**Showed.** A link and a token that had expired 10 s before still worked.

**Cause.** Of two readings, the lower was taken for the median.

**Fix.** Of two in the middle, the one that is nearer to the last date, carried on, is taken. Always taking the higher would let one fast clock prolong links.

**Test.** Two rows of `TestTheVotersTimeIsWhatAMajorityVouchFor`.

**Cost.** None.
