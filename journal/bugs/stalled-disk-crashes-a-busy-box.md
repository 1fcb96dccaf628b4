# stalled-disk-crashes-a-busy-box: a box died when its disk stalled for a few seconds

**Found by** an independent tester of the system's limits.

**Showed.** Under 300 uncached reads a second, a stall of 4 s took a box to 1,150 threads, which is what systemd allows on a machine of 1 GB. It could make no more, and died.

**Cause.** Each read of a copy blocked a thread, and nothing bounded them until one had been overdue for 5 s. Reads of the catalogue's pages had no bound either.

**Fix.** Each kind has 64 places at the disk. A read of a copy waits up to 5 s for one, with no thread, and then goes to other boxes. The unit sets `TasksMax`.

**Test.** `TestFewOfAThousandReadsReachAHungDiskAndAllAreGivenUpInTime`.

**Cost.** A disk that could take more than 64 reads at once is not given them. A read of the catalogue has no deadline, since no other box can make it.
