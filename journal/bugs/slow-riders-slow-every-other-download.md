# slow-riders-slow-every-other-download: 300 slow riders made another's download twenty times slower

**Found by** an independent tester of the system's limits.

**Showed.** Beside 300 slow riders of a clip that was on the box's disk, a download of 20 MB from another site took 5.5 s, and not 0.25.

**Cause.** Once 512 chunks were in streams' windows, every stream was cut to two. That counted chunks that were on the disk, and a slow rider kept its part for as long as it read.

**Fix.** Only chunks that are in memory or on their way count, and [slow clients lose theirs](slow-riders-take-all-of-a-boxs-memory.md) to whoever needs the room.

**Test.** `TestSlowClientsTakeNoWindowFromAFastOne`, with the slow clients' clip on the box, and far away.
