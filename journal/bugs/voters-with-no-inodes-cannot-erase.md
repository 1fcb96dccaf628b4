# voters-with-no-inodes-cannot-erase: with bytes to spare and no inode, every voter stopped

**Found by** an independent check of earlier reports' leads.

**Showed.** Another program took the voters' last inodes. When the log's segment ended, nothing could be erased, and those boxes refused reads.

**Cause.** The log stayed in its last segment only for want of bytes. Otherwise an append failed if the next segment could not be made.

**Fix.** The last segment grows on while no other can be made, on any box. A voter's [spare room](full-voters-reserve-runs-out.md) has inodes too, for its seat and its checkpoints.

**Test.** `TestAVotersLogGoesOnThoughAnotherProgramHasTakenEveryInode` in `lab/e2e/disks`.

**Cost.** About 100 inodes on each voter.
