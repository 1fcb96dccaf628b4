# late-site-serves-a-closed-bucket: a late site served a bucket that had been made private

**Found by** an independent tester of the ledger.

**Showed.** After a heal at 0.3 Mbit/s, 65 of 180 reads with no token got the file at once, the last 49 s after the heal.

**Cause.** A box knew that it was behind only while an advert stood, for 5 s, and site-mates passed a head on only with entries.

**Fix.** [One standing for a late box](../standing.md).

**Test.** `TestEveryBoxOfASiteKnowsThatItIsBehindWhileNoEntriesGetThrough`, and `TestABoxThatIsBehindKeepsAskingATrustedOneThoughNobodyReads`.

**Cost.** A box that is behind asks its parent one shared question every 3.5 s, and a site's first box sends one more bare poll a second.
