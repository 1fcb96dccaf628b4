# A lab that stays up

The lab spoiled two of three runs of 4,000 boxes. In the last, five machines quit for being 0.3 to 7.8 s late, which killed 182 boxes.
About ten had over 30% of their time stolen. The run went on for two minutes after it had collapsed, the record had no messages by kind,
and the preload took eight minutes. In the run before, the busiest publisher had its boxes' share of a split site's uplink: 18 Mbit/s of 2,500.

## The question for real machines

Thirty boxes on four shared cores preload 230 objects a second, and are simply short of CPU. They share one disk, have no
stolen time of their own, and no tunnel between machines. So one machine can't say:

1. Where does a publish wait in a bulk load, when boxes have cores to spare and the publishers have disks of their own?
2. What does a packet between two machines cost the lab, and which part of that can be saved?
3. Does a trial of 10 s find robbed machines, and do the start and the collection of the record work?

The smallest cluster that answers these has the large run's 40 boxes on a machine, and its 2,000 publishes in flight:
400 boxes on ten machines of eight cores, with two spares.

The plan found ten too few, so all twelve played. That took 24 core-hours. Every figure below is of a single run, on machines whose speed varied.
At 10 reads a second an ordinary box sent 220 to 239 messages and took 8.5 to 8.9% of a core. Among 4,000 it was 237 and 8.4%, so **400 boxes do show an ordinary box's work.**
They don't show its handshakes, which were 0.3 a second and not 2.1.

A second rehearsal asks what the first could not, since the napping trial and the product's cures came after it: does leaving out the most robbed machines
keep theft out of a run, and what does a box now cost? That sets the number of machines for 4,000. It has the same workload, on the sound machines among 14.

## One chair

Machines used to meet three times, over connections that only waited, and then had ten seconds for work that could take longer.
Now each reports twice a second to one of them, and that one exchange does four jobs.

| job | rule | why |
| --- | --- | --- |
| the start | It is set once all have flushed, audited and connected. Nothing is left to do after it. | A deadline before the work is a guess. |
| stragglers | With nine tenths ready, the rest get 20 s, unless one has a trusted box. A late one skips requests, but not faults. | Without a publisher, 11% of reads were 404s. |
| failures | A machine that fails, or is silent for a minute, calls off a run that hasn't started. | Its floor copies would look lost, and the others would have waited for ever. |
| a collapse | For 30 s, over two tries a read, or no publish. Profiles are taken, and the reads under way end. | 30 s outlasts an election. |
| split uplinks | A machine may use what the others left a second ago, and at least its boxes' share. | The whole uplink for each would be an easier day. Two that wake together can pass the cap for about a second. |

`--start-at` and `--start-file` went, since they could only guess.

**Two wrong guesses about the collapse rule.** It fired after the rehearsal's last event, when only the worst reads were left to end. So it no longer acts once
a machine has fired its last. And reads at boxes that the workload starves took up to eight tries, so a tenth of the boxes could have ended a sound run. They aren't counted.

## Theft

**The first trial, which kept every core busy, found nothing.** All twelve machines lost under 2.5%, and within a minute one lost 31%. Later two lost 70% and 65%.
A host can leave a busy core alone, and yet be slow to wake an idle one. So half of the trial now naps for 100 µs after each 80 µs of work.

| the machine's theft in the last short run | a busy trial | a napping one, twice |
| --: | --: | --: |
| 47% | 3% | 40%, 35% |
| 12% | 0.1% | 6%, 9% |
| 0.4% | 0.3% | 20%, 4% |
| nine others, 0.4 to 8% | under 0.5% | 0.2 to 7% |

So the plan takes the least robbed machines. **But theft moves.** The worst of these had lost 0.6% five minutes earlier, and in each of four short runs one or more of the
twelve lost over 40%. No test before the start prevents that. The report names each machine that lost a tenth.

## The plan

A fit to 372 ordinary boxes gave 6.7% of a core, 8% shared by the site, and 0.1% for each read a second. The old weights had the same proportions, so they stay.
Trusted boxes had been planned as ordinary ones, and cost 15 to 41%: they now have a weight, as do publishes. Load is dealt by each machine's measured speed.
The plan's forecast of busy cores was a fifth too high, and is now scaled to this run. It must be fitted again once a box is cheaper.

**The limit on disks had kept the plan from balancing at all.** With disks of 559 MB, 22.5 GB is 40 boxes, and 100 machines must then have 40 each, however busy.
The busiest is forecast at 174%. With 28 GB it is 91%, and machines have 16 to 50 boxes. That promises more disk than there is, but the rehearsal's boxes filled under a third of theirs.

## A packet's cost

A machine with 49 boxes was 88% busy: 4.0 cores for the boxes, 1.0 for the relay, 1.2 for the provider's tunnel, and 0.35 for the player.
It sent 13,000 packets a second through the tunnel, and half of all its TCP segments were bare acknowledgements. The relay spent 40% on writes, 22% on dozing, and 15% on reads.

Three changes were tried, each alone, for 20 s. These are the means of the seven machines that were least robbed. [The patch](coarser-links.patch) has them.

| | tunnel's packets a second | relay, % of a core | tunnel | boxes |
| --- | --: | --: | --: | --: |
| as it is | 9,190 | 91 | 124 | 312 |
| far packets are delivered together, each millisecond | 9,080 | 92 | 114 | 326 |
| four relay processes at most, for four or five | 9,250 | 91 | 126 | 324 |
| far packets of 4 ms, for 1 | 7,180 | 83 | 108 | 279 |

**None was kept.** The first gains nothing. The second was meant to try two processes, but a floor of four overruled it, so it shows only the noise. The third saves a tenth, but most of that is at the boxes, whose CPU is a figure under test, and it can add 3 ms to the far reads that set the p99.

**A trunk between each two machines was not built.** Among 100 machines, a pair exchanges about 65 packets of data a second. Holding them for 5 ms would join a quarter of them,
which with their acknowledgements is about 5% of a machine, and less as boxes send less. That is arithmetic, not a measurement.

The one saving is that profiles no longer take an execution trace, which cost a voter 4% of a core.

## The preload

Among 400 boxes it ran at 730 objects a second. Of 994 publishes under way, 63% waited for their holders and 33% for the ledger. The machines with publishers
were 40 to 97% busy, and all but one waited for their disks under a tenth of the time. No function of a publisher stood out.
**Most of the CPU goes to ordinary boxes, since every box applies every record, and 40 of them share eight cores.**

| an ordinary box's cost for one record | µs |
| --- | --: |
| among 400, by profile | 75 |
| of which, compressing the same entries again for each box that follows it | 9 |
| among 4,000, from that run's CPU | 160 |
| **`RoomForPublishes` among 4,000, by benchmark** | **93** |

To apply a publish, each box added up every member's disk. That was 2% of the work among 400, and is about the whole difference among 4,000. It is now done once for each roster,
and the benchmark takes 3 ns. This should halve the boxes' CPU in a large preload. **That has not been seen among 4,000.**

An operator's boxes each have cores of their own, so their first import should be quicker than the lab's. Its limit was not measured.
Here a publisher took about 100 objects of 180 KB a second, with up to 192 in flight, for about 0.8 of a core.

Writing floor files and a snapshot straight to the disks would take about 30 s. It was set aside: the lab would have to forge what trusted boxes sign, in each new format, and would no longer test an import.

## The second rehearsal

Of 14 machines, six lost 17 to 42% in the trial. The other eight were half as fast again as the first rehearsal's, so those played. It took 8 core-hours.
**Two of them still lost over a tenth in the run,** 17% and 12%, but none lost the 40% seen before. The forecast was 86% busy, and their peaks were 80 to 94%.

| when calm, each second | `56b90e6c` | `59ee423e` | aim |
| --- | --: | --: | --: |
| an ordinary box's messages | 220 | 137 | 60 |
| its handshakes | 0.31 | 0.29 | 0.2 |
| its share of a core, on machines of unlike speed | 8.5% | 5.9% | 3% |
| a voter's messages | 907 | 353 | |
| the leader's, which is also the busiest publisher | 1,890 | 1,742 | |

The preload ran at 790 objects a second. With a tenth of the boxes starved and the leader killed, the lead moved once, and the healthy sites' p99 was 231 ms, against 401 when calm.
Both rehearsals broke `visible` while boxes were starved: the judge excuses no overload. The lab called itself a bottleneck in both, so their waits are not the product's.

## Starved boxes in simulation

`lab/scale -scenario starved` leaves a fifth of the boxes 0.004 of a core for 45 s, which is half of what an idle one is charged. These are `3984dbec`'s messages and handshakes a second.

| | calm, 250 | 1,000 | starved, 250 | 1,000 |
| --- | --: | --: | --: | --: |
| the leader | 310, 0.4 | 330, 0.5 | 369, 0.7 | **563, 24.4** |
| the mean voter | 238, 0.2 | 279, 0.5 | 257, 0.4 | 354, 6.6 |
| an ordinary box | 27, 0.14 | 36, 0.11 | 39, 0.5 | 51, 0.7 |

So the leader's work for late boxes shows among 1,000, which take 15 GB and 20 minutes of CPU. Among 250, eight reads at healthy boxes timed out with a healthy copy in reach.
