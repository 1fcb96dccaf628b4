# thief-vouches-for-freshness: a stolen box made its site-mate say 404 for new names

**Found by** the independent reviews of `903b918`.

**Showed.** With no cut, an honest box said 404 for 40 of 40 acknowledged names. In a cut it served old versions unmarked.

**Cause.** Entries were signed, and the word that there are no more was not.

**Fix.** A trusted box signs that word, and a 404 rests on a signature newer than its read: see [signed freshness](../signed-freshness.md).

**Test.** `TestABoxThatReachesOnlyAThiefKnowsThatItMayBeBehind` in `internal/ledger`, among 8 boxes and among 50 sites, and
`TestAThiefAboveOtherSitesMakesNoneOfThemSeemFresh` in `lab/faults`, on real boxes in 52 sites. Both fail without the fix.

**Cost.** One signature to check each second at every box, and 40% to 60% more bytes in polls. The poll and its answer have new fields.

**Attack.** An independent tester had a stolen box tell its real site-mate that there was no news, once with an old genuine proof and once with new
ones and no entries. None of 40 new names got 404, and in a cut none of 40 old answers was unmarked.
