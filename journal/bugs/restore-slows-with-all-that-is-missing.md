# restore-slows-with-all-that-is-missing: holders that lacked everything spent their CPU asking each other for it

**Found by** an independent tester of large data.

**Showed.** After a restore of the ledger with 50,000 files, three boxes took all of their core with nothing to find. With 200,000 on three cores the restore sent 40 files a second.

**Cause.** Each holder asked the others about every missing version, about three times in 15 s, though all had just said that they lacked it.

**Fix.** A search that every holder has answered in vain rests for 2 ms for each version that the box lacks, up to ten minutes. Any other is repeated as before.
The boxes now take 29% of their core in the first minute, and the restore sends 261 files a second. Larger sizes were not run.

**Test.** The two in `internal/custody/repair/invain_test.go`.

**Cost.** While thousands of versions are lost, a disk that comes back with them is noticed that much later. `tidewater fsck` still asks at once.
