# late-links-are-kept-full: once every link is seconds late, the boxes' own traffic grows, and publishing can stop for minutes

**Found by** the runs that checked [cold-start-collapses](cold-start-collapses.md).

**Showed.** 72 boxes had started on three cores, with packet links and half of the sites behind NAT. The lab then published 300 objects, and its links ran 2 to 4 s late.
In three runs of four, publishing stalled at 51 to 73 objects, for one or two minutes, until it got 503 or was stopped. The ledger kept losing its leader. Giving the lab priority over the boxes only moved that to 224.

**Cause.** Known in part. Lateness makes work, which shares the queue that caused it. In the stall the network sent up to 1,600 probes and their answers a second, 1,100 polls and theirs, and 1,100 messages to introduce hidden boxes.
A calm one sent about 30, 180 and 20. A box whose confirmation is overdue asks several others each second, whether or not they have yet to answer its last question.

**Open.** Neither attempt was kept, and neither touched the polls.

| tried | objects published |
| --- | --- |
| A box that is 250 ms late holds no trials, opens no lanes, and is three times as slow to replace a connection. It would never find one very slow peer. | 300 in 91 s, in one run |
| The same, but only for other sites, only while two are late and none is prompt, and with a round of probes every 10 s. Probes stayed at 1,100 a second. | 206 and 24, in two runs of 150 s |

**Test.** The polls, which grew fourfold, [are mended](../beats.md): `TestLinksThatAreAllLateAreGivenFewMorePolls` in `internal/ledger`. The probes have no test.

**Cost.** None.
