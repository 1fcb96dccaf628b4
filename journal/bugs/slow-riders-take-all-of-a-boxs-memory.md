# slow-riders-take-all-of-a-boxs-memory: 5,000 slow riders filled a box of 1 GiB

**Found by** an independent tester of the system's limits.

**Showed.** Riders who took clips at 3 KB a second held twice what their port reckoned. The box reached 1,030 MiB, and its collector took both cores.

**Cause.** Each stream kept the chunks that it had read ahead, at least its start, and nothing was charged for them.

**Fix.** Those chunks share one pool. When it is full, the streams that have waited longest for their clients lose theirs, and fetch each again when its turn comes.
Charging them to the port would also have bounded them, but by evicting riders who were making progress.

**Test.** `TestSlowClientsLoseWhatWasReadAheadAndStillGetEveryByte`.

**Cost.** A chunk that was dropped, and that the site did not keep, crosses the uplink twice. A stream that has lost its share then holds one chunk, and one more for each that its client takes promptly.
