# slow-refill-holds-up-every-repair: one box on a thin link took all of its co-holders' turns

**Found by** an independent tester of the core promises.

**Showed.** A box behind 10 Mbit/s was refilling an empty disk. A read at another box met a corrupt copy, of a version that was only on idle boxes. It was mended after 183 s, where 60 are promised.

**Cause.** A holder ranked its work once for up to 1,024 versions, and started each as one of 32 turns came free. All 32 waited for the one slow box, and nothing that fell due meanwhile was looked at.

**Fix.** A recipient gets another turn only while it has fewer than are left over. Its other versions wait in line for it, and take no turn. There are 64 turns,
so that one recipient alone still has 32. The work is ranked again by the clock, and not by the batch. The tester's case then took 1 s.

**Test.** `TestBoxesThatRefillSlowlyHoldUpNoOtherRepair` in `internal/custody/repair`, with one slow box and with two.

**Cost.** A box may have twice as many repairs under way. A version that is put in line for a stand-in has its holders asked again when its turn comes.

**Attack.** An independent tester corrupted copies at idle boxes while another refilled from a thin source, and they were mended within a second or so. At a box that
was itself refilling behind 4 Mbit/s, three of four corrupt copies of 3 kB were not mended in 120 s, where without this change all took 7 s or less.
