# Where the time goes

## The question for real machines

Four hundred boxes show an ordinary box's messages, but not its handshakes, the busiest publisher's work, the depth of the ledger's tree or the preload.
4,000 had collapsed three times, and the cures had been tried only among 400 real boxes and 1,000 simulated ones. So: **do 4,000 stay up, and where does their time go?**
The smallest cluster that holds them is 100 machines of eight cores, with a tenth of the reads. A tenth more are rented, and the most robbed given back.

## The first table: `ba784d13`

The command is the one in [SCALE.md](../docs/SCALE.md#making-a-large-run): 4,000 boxes, 40,000 reads and 50 publishes a second. That is the full number of boxes, and a tenth of the full reads.
It is one run, which took 330 core-hours. [The lab's whole output](runs/4000-ba784d13.txt) has more. The machines were badly robbed: only 55 of 118 lost under a tenth of their time in the trial.
The plan refused that, so it now takes the least robbed and deals them less. 108 played, and lost 14% on average.

**The ledger stayed up for the first time, through every fault, and the lead never moved. But eight machines saturated in the first 30 s and never came back, and 10% of reads failed.**

| stage | half | 90% | last | the limit, and how it is counted | up to 90%: computing, in the kernel, sending, stolen, idle | waiting for a core, a disk | why the last were last |
| --- | --: | --: | --: | --- | --- | --- | --- |
| joining, s | 67 | 71 | 88 | 2: 144 handshakes of 1 ms and 4,000 entries of 20 µs for each box, on 864 cores | 22, 22, 5, 14, 36% | 47, 1% | a slower machine: 27% stolen |
| preloading 54 GB, s, by the 44 machines that took over 20 | 167 | 230 | 361 | 20: every box applies each of 200,000 records in 20 µs, and a publish costs the trusted boxes 4.5 ms | 28, 12, 3, 10, 48% | 26, 3% | a slower machine: the last two publishers shared theirs with 43 and 49 boxes, and lost 49% and 30% |

| phase: each machine's live p99, ms | half | 90% | last | up to 90%: computing, in the kernel, sending, stolen, idle | waiting for a core, a disk | the last tenth: idle, stolen, waiting for a core |
| --- | --: | --: | --: | --- | --- | --- |
| peak | 1,622 | failed | failed | 26, 23, 5, 16, 30% | 50, 7% | 6, 21, 85% |
| flash crowd | 1,065 | failed | failed | 25, 23, 5, 14, 32% | 48, 7% | 10, 19, 79% |
| deaths | 926 | failed | failed | 24, 23, 5, 13, 35% | 45, 6% | 13, 20, 74% |
| cut | 778 | failed | failed | 25, 23, 5, 12, 35% | 45, 6% | 9, 23, 79% |
| heal | 1,901 | failed | failed | 29, 25, 5, 11, 29% | 53, 6% | 23, 17, 59% |
| calm | 279 | 6,619 | failed | 23, 22, 5, 13, 38% | 40, 6% | 5, 17, 84% |

The shares are the kernel's own counts, and "sending" is its interrupts. "Waiting" is the share of the time in which some task did. Of a machine's eight cores the boxes took 2.8 and the lab 1.0.
The lab's links ran 30 ms late at p99, so these waits are not those of boxes with cores of their own.

| a single read when calm, on the 30 machines under 70% busy and 8% robbed (one read in 25) | share | typical, ms | slowest 1% | the limit |
| --- | --: | --: | --: | --- |
| on the box | 25% | 0.7 | 21 | 0.1: a wake-up and a send |
| in the site | 36% | 5.1 | 2,366 | 2: the site's round trip |
| in another site | 18% | 32 | 882 | 7 to 82: that, and one round trip to a copy |
| a name whose publish had failed | 21% | 632 | 1,431 | one round trip to the leader |

**An ordinary box took 6.9% of a core, where the limit is 0.4%:** ten reads at 235 µs, and 45 records at 40. It sent 135 messages and made 2.3 handshakes a second.
In 47 boxes' profiles, system calls were 23%, following the ledger 13%, reading the mesh 12%, riders 11%, the scheduler 10%, and the mesh's upkeep and look-ups 8%.

### What that says to do

**The machines were busy, so each box must do less.** Nothing waited long for a disk, or for a coordinator.

| finding | figure |
| --- | --- |
| Guesses were a tenth right. | 99 GB were fetched ahead, and 10 read. |
| Bytes were passed on too often. | 195 GB were served, 252 crossed between sites, and 512 moved inside them. |
| A box that is short of CPU can stick. | The busiest publisher stopped answering at 60 s, and grew by 7 MB a second to 2 GB. See [the convoy](convoy.md). |
| A slow lead is not gone round. | The site's slowest 1% above, at healthy boxes whose site-mates were on a saturated machine. |
| Trusted holders survey each other, all to all. | 140 to 400 messages a second each, among the 96 that this workload has. |
| The lab adds to an overload. | Its player doubled its CPU on saturated machines, at real-time priority, and three relays ran out of files. |

Five versions could not be read back after the run, at boxes on machines that were still saturated. The audit of the disks found no floor broken, and no read had wrong bytes.

**The plan had weighed reads too lightly.** A fit to the 99 machines that were not saturated gave 1.15 cores for a machine, 0.061 for a box, 0.117 more for a trusted one, 0.0032 for each read a second, and nothing for a site.
So a box costs what 19 reads a second do, where the plan had 88. Five of the eight saturated machines had parts of the busiest stadium. The plan now has these weights.

## The question for a second run

Since then a box sends fewer messages, guesses less, keeps its copies in a pack and runs on one thread when it is quiet. Handshakes, relayed messages and saturated machines showed only among 4,000.
So: **do the same 4,000 now stay up on every machine, and is an ordinary box within 60 messages, 0.2 handshakes and 3% of a core?** It has the same workload, and as many machines.
