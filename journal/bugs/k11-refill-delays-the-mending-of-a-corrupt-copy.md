# k11-refill-delays-the-mending-of-a-corrupt-copy: a mending shared the link with a refill

**Found by** the list of known issues.

**Showed.** A corrupt copy of 2 MB was not mended in 70 s on 4 Mbit/s.

**Cause.** Its chunks queued behind a minute of the refill's.

**Fix.** They overtake those. Holding the refill's writes back did not help, since it had already asked, and nor did a higher priority alone, since waiting requests age.

**Test.** `TestTheMendingOfACorruptCopyGoesAheadOfARefill`, in `internal/read/delivery`.

**Cost.** The far ends of long reads wait for a mending too.
