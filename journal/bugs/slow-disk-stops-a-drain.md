# slow-disk-stops-a-drain: a vouch had 15 s, whatever its size

**Found by** an independent tester of custody.

**Showed.** A drain never ended beside a holder that read at 11 MB/s.

**Cause.** Each answer was too late.

**Fix.** A vouch and a census have a second more for each MB. After a long count, the witnesses are asked whether they still have their files.

**Test.** `TestAHolderThatReadsSlowlyStallsNoDrain`, in `internal/custody/repair`.

**Cost.** None.
