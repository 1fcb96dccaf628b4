# short-cuts-leave-voters-in-two-sites: after a short cut of one site, the loss of another stopped publishing

**Found by** a fault check.

**Showed.** Four voters were left in two sites, and then there was no leader for over 60 s.

**Cause.** A voter lost its seat after 8 s of silence, even the only one of a third site. After the heal it was passed over for 15 s.

**Fix.** One of five keeps its seat for 2 minutes, if the change would let one site's loss stop the ledger. A box that is heard from again is a candidate at once.
Two silent voters are still replaced after 8 s, since the rest could not lose another. They are back within seconds of the heal.
Boxes that have failed as learners come after all others, since three of them took turns for ever.

**Test.** `TestAfterAShortCutOfOneSiteTheLedgerOutlastsTheLossOfAnother` and `TestSparesThatCannotLearnDoNotKeepASoundOneFromASeat` in `internal/ledger`.

**Cost.** For those 2 minutes the ledger can lose one more voter, where a replacement would have allowed two.
