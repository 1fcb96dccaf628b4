# refill-starves-its-own-mending: a box that was refilling did not mend its own corrupt copies

**Found by** an independent check of the fix for refill-times-out-and-starts-again, which caused it.

**Showed.** A box behind 4 Mbit/s was refilling with 200 clips of 2 MB. Reads there met rot in four objects of 3 kB. One was mended after 30 s, and three not in 120 s, where 60 are promised.

**Cause.** A box had 64 slots for copies, first come first served. Since that fix a copy keeps its slot when its asker gives up, and the asker asks for another.
So a long line stood behind the slots. A mending, or a request for a small or last copy, ran out of time in it and went to its back.

**Fix.** Each kind of copy has four slots of its own besides the 64. A kind is a need (mending, a last copy, or any other) and one of four classes of size.
A holder also has a few more turns for a small or last copy, so that it need not wait for one of the refill's to end. A second run of that case mended none of the four in 90 s without the fix, and each in 1 s with it.

**Test.** `TestABoxThatIsRefillingMendsItsOwnCorruptCopy` in `internal/custody/repair` fails without it. `TestARefillLeavesSlotsForEveryOtherKindOfCopy` and
`TestASmallOrLastCopyIsAskedForThoughItsRecipientHasItsShare` check the two rules.

**Cost.** A box may fetch up to 112 copies at once, and a refill of one size runs 68. No change of format or protocol.
A long copy starts at once, but gets no more of the link than each of the refill's. So on a full, thin link its mending can still take more than 60 s.

**Attack.** An independent check ran the first case again on real boxes: each of the four was mended in 1 s, with 68 copies under way. The first test fails with no slots for each kind. It read the rest, and found nothing.
