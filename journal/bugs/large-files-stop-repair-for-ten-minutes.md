# large-files-stop-repair-for-ten-minutes: pacing was taken for a stall

**Found by** an independent tester of custody.

**Showed.** Objects of 2 KB stayed below the floor for 679 s.

**Cause.** A stand-in that was paying for a large file gave its copyset up, and the leader then shunned it.

**Fix.** Waiting by choice is no stall, each class of size has its own pace, and a box that gave up is a last resort.

**Test.** `TestALargePacedCopyNeitherHoldsUpSmallOnesNorLooksLikeAStall` and `TestABoxThatGaveACopysetUpStandsInWhenNoOtherCan`, in `internal/custody/repair`.

**Cost.** Paced copies of four sizes may together take 6 MB/s.
