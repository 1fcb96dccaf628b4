# The climb to 4,000 boxes

[docs/SCALE.md](../docs/SCALE.md) has the runs and the tables. This is why things were changed, and what I got wrong.

## Sharing warm connections

A box keeps 176 connections. Among 4,000 boxes, nearly every holder is therefore cold, and a miss would take three round trips instead of one. The options were only reasoned about, but for the last:

| option | verdict |
| --- | --- |
| Keep all 4,000 warm. | 57 KB each once used: 228 MB, and it grows with the network. |
| Resume TLS sessions, with early data. | TCP's round trip remains, and Go's TLS has no early data over TCP. |
| TLS from end to end, through a relay. | The handshake still crosses the far link. |
| Have `fetch` choose a site's lead by who is warm. | The lead would depend on the holder, and requests would no longer merge. |
| **Carry the call over the envoys' connection, inside the mesh.** | Chosen. Nothing above the mesh changes, but for the price of a cold link. |

On a fake clock, with 20 ms between sites, a cold read takes 24 ms (`go test -run ColdBox ./internal/transport/mesh`). I did not run a large network with detours off, so the gain in p99 is not measured.
The cost is plain: at 4,000 boxes a box sent 640 KB/s on detours, against 468 of object bytes directly, though the extra hops are all inside sites.

The hard part was trust. A carrier can forge both the sender's name and the answer. Allowing only trusted carriers would be safe and useless, since few real boxes are trusted. So each kind of call says
who may carry it, and the default is nobody. Proposals go through trusted boxes so that the leader needn't shake hands with each publisher: during the preload it made about 40 handshakes a second, for 5,800 publishes.
In the lab every box is trusted, so a real network would gain less there.

The pacer reads a call's transit as the queue on a link. A detour's first hop is inside the site and would have hidden that queue, so the answer carries the time of the hop that crossed.

A box used to measure 256 sites, and plan only for those, so half the envoys would not have known their job. It now measures 640.

## Storms of dials

The first trial was 240 boxes as four hosts, on a machine that was already overloaded. The times were worthless, but it showed what overload does: each late answer made a suspect, each suspect was dialled every 1.2 s
for a minute, and the handshakes made more answers late. A box had 154 suspects on average and up to 465 sockets, and the relay ran out of files. Probing suspects is right in a full mesh, where they are few.
In a large network a stranger is now left alone, and forgiven after 3 s.

That was not enough. In the 4,000-box run the worst boxes had 1,325 suspects, 5,219 sockets and 232 handshakes a second, because a slow detour ends in a dial. Now it doesn't, once 8 dials are under way.

At 500 boxes the busiest box made 133 handshakes a second with no fault at all. I put it down to scent, which dialled any cold box in a near site, and gave scent the detours too. With both changes, on the same workload:

| 500 boxes on 25 machines | handshakes/s, mean | most | CPU of a box | p99 in the warmup | at the peak | while machines fail (live reads) |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4.6 | 133 | 11.0% | 84 ms | 21.1 ms | 33 ms |
| after | 0.9 | 11 | 9.5% | 47 ms | 20.6 ms | 107 ms |

Those are single runs, and other changes landed between them. The last column got worse, as did the slowest time to be visible (0.8 to 6.0 s), and I don't know whether that is these changes or chance.

## Starting

Every box decoded the whole roster again for each batch of enrolments. I fixed that from reading the code, and have no figure from before. After it, 4,000 boxes joined through one in under 25 s.

`tidewater dev --sites 100 --boxes 5 --empty` was ready in 54 s on 32 busy cores, with a load average of 540. On 8 cores it failed after 161 s: handshakes timed out and were made again, and the leader, starved with
the rest, stepped down three times. Started no more than four for each core ahead of those that are ready, the same boxes take 77 s.

Its idle boxes had 41 MB, and at most 54, with only some 5 MB live. The rest was garbage from the start, which the collector's 32 MB of slack let lie. Less slack would cost reads, so a box now collects
when it has been quiet for 5 s: 19 MB, and at most 25.

## The workload

`generate target` was only a rush hour, in 761 sites, with 45% of the objects preloaded through one of them. It now has the faults, 501 sites, and an even preload. Its interchange was a station of eight boxes, and before
any run the shares showed that machine getting 34,000 reads a second. I made the interchange the largest site, **and did not look at the shares again**. It had 9,000 a second on each of seven machines, and that sank the one full run.
Counting the lines of 200 files would have shown it.

## What the full run taught the lab

- A machine learnt of other machines' publishes only as its own player read ahead. A late player therefore called right answers wrong, and its audit disowned good copies. It now learns of them all before the clock starts.
  The check that a publish had begun before it was read is made by `merge`, and is unchanged.
- With `--linger 20s`, the machines that were on time shut down while late ones were still reading back. The default of 100 s would have been nearly enough.
- The player has no limit on requests under way short of a million, so once behind it only falls further.
- Sifting 400,000 events a second on every machine, and guessing a start time, were removed beforehand: see shares and `--start-file` in [lab.md](../docs/reference/lab.md).

The machines were 56% busy on average, so the run might fit them if boxes were dealt out by load. That would make it a fair test, but not a pass: the machines that kept up had a p99 of 63 ms.

## A large catalogue on one machine

24 boxes, 200,000 objects of about 1 KB, 100 reads a second each (`generate rush --boxes 24 --rate 2400 --objects 200000 --shrink 50 --one-hit -1 --disk-factor 6`, with 10,000 puts and a wipe added by hand). The preload took 79 s.
500 publishes a second for 20 s were all acknowledged, at 115 ms (p50) and 210 ms (p99). Memory that can't be reclaimed was 112 MB at the median and 210 at most, though each box had 25,000 floor copies
where one among 4,000 has 150. Go's collector lets a heap reach twice what is live, plus our slack, so the next saving was [there](#memory).

## Dealing by load

I fitted each box's CPU at the peak of the failed run, by least squares, leaving out the interchange and the boxes that were hedging hard (3,771 remained). In % of a core it was 6.9, plus 3.1 for each 100 reads a second
at the box, plus 4.3 for each 100 in its site's mean, plus 10.3 divided by the site's boxes. That cut the scatter from 4.1 to 2.6. A term for how central the site is took it only to 2.4, and was left out.
The weights in `span/expect.go` are these, with an allowance for the relay and the clients, rounded. Loads are kept for each 5 s, so that a train or a failover counts where it falls.

The workload did not change, and the same 200 boxes are killed. They get 14 of 250 machines to themselves. The plan shows one thing that counting had hidden: 16 of the interchange's boxes die together, and
all their clients turn to the same next box. That is over 7,000 reads a second, so it gets a machine of its own. Whether it copes is not known.

At 1,000 boxes the plan expected the busiest machine to have 1.19 times the mean load. It had 1.8 times (77% busy against 42%). The machines' speeds differ, and I did not find out how much of the gap is that.

## Was it the size?

From 100 boxes to 4,000, CPU grew 3.4 times and news 6 times, and news reaching its 124 sites was a suspect. But the catalogue had grown 40 times too. So I gave 500 boxes in 76 sites the large catalogue.
They used 14.6% of a core where 4,000 had used 14.8, and sent 48.8 KB/s of news against 47.8. In both, 19% of reads left their site. It was the workload, and a run an eighth of the size shows the same costs.
Most of the news is overheard inside a site: in the 4,000-box run, boxes in sites of more than 32, which don't overhear, sent 4 KB/s, and the rest 55.

That run's profile (eight boxes, 10 s each) had 38% of the CPU in hearing news, and the 1,000-box run's had 19%:

| | before | after | what changed |
| --- | --- | --- | --- |
| finding a version's record | 14.1% | 6.1% | A cache of 8,192, by version. |
| finding the nearest copy | 11.3% | 5.3% | Not asked for a piece that is read here, and a link is looked at only if it could win. |
| the trail of holders, a box | 13.4 MB | 3.7 MB | A holder is four bytes, with no pointer. |
| allocated, a box | 10.1 MB/s | 5.6 MB/s | Choosing a lead no longer makes three slices. |

[Other savings](cpu.md) landed between the two, so the last row and the fall from 14.6% to 11.3% of a core are not all due to these. Fewer rings, or a slower tick, would save more, and change what is placed. They were not tried here.

## Memory

| option | verdict |
| --- | --- |
| Let the heap double, with 32 MiB of ballast. | Median 141 MB and p99 194, at 4,000 boxes. |
| Go's soft memory limit. | Only reasoned about. An overloaded box would spend up to half its CPU collecting. |
| A lower `GOGC` for all, with more ballast. | Only reasoned about. Small heaps would be collected more often, for no gain. |
| **Shrink the slack as the heap nears an aim, down to a fifth.** | Chosen. Alone, with an aim of 104 MiB: median 116 MB and p99 131, at 500 boxes. With the smaller trail, and 96 MiB: 99 and 116, at 1,000. |

On 24 boxes with 200,000 objects (the command above, for 330 s, with the aim at 104 MiB) the highest that a box reached was 128 MB at the median. Two boxes reached 159 and 166, with 120,000 and 113,000 floor copies.
I lowered the aim afterwards. At 500 and at 1,000 boxes, 21 passed 150 MB as the cut ended. I take them to have been holding reads that waited for it to heal, but did not confirm it.

Those two boxes were in the middle of town. A tiny object costs nothing on a disk, so only its distance from readers counted, and the same trios won every time. But each copy also takes memory, and a file.

| option | verdict |
| --- | --- |
| Count each copy as at least 4 KB of disk. | Only reasoned about. On a large disk that is still nothing, and it is memory that runs out. |
| A hard limit on copies. | Only reasoned about. It would refuse publishes that fit. |
| Level the counts always. | Only reasoned about. It gives up nearness in the usual case, of a few hundred copies a box. |
| **A price that goes as the square of the count: 10 ms at 25,000.** | Chosen. The same 24 boxes had 21,156 to 29,275 copies. With the aim at 96 MiB, the highest that a box reached was 125 MB at the median, and 141 at most. |

On 07af644, whose floors also lean toward the publisher, the counts were much the same, and the memory 135 and 146 MB. I did not find out why it rose. Only first holders are chosen this way; moves and repairs don't look at the count.

## The voter that was never idle

Among 500 idle boxes the leader used 0.32% of a core, and the next busiest 0.32, but for one at 0.76, with 1.2 handshakes a second. The 40 inner sites each followed the nearest voter, and in `dev` the voters
stand at one end of the line. Forty children and 144 planned connections don't fit in 176. In a large network the sites are now dealt out. The leader's ledger traffic at 1,000 boxes was then 311 KB/s, against 496 at 500 before.
Idle again, on 14 cores of a busy machine, the leader used 0.51% of a core and the next box 0.45, with no handshakes. The median had gone from 0.18 to 0.23.

## The voters' wards

In the second 4,000-box run, four voters made 520 to 700 handshakes a second with no fault at all, and used half a core each. At 1,000 boxes the leader had made 2. In between, each box had been given a second
[lookout](../docs/design/ledger.md#following), "only over a connection that is open anyway". For many the only such box upstream was a voter. The voter then told up to 256 wards of every record, with 32 connections to spare, and dialled each that it had just dropped. That kept
the connection open often enough for the ward to ask again. Besides, a lookout that had once been slow was never forgiven, so wards drifted up to the voters.

Never dialling a ward would do, but in a quiet network the first lookout's connection may be closed too. So a ward now says which kind it is, and a lookout is tried again after 30 s.
With `dev --sites 100 --boxes 5 --empty` and 10 publishes a second through random boxes, one run each:

| the five voters | handshakes a second | CPU, % of a core |
| --- | --- | --- |
| before | 63 to 262 | 10 to 28 |
| after | 0 to 0.3 | 3.3 to 3.9 |

So it could have been seen on one machine. The idle test had no publishes, and the runs with publishes came before the change.

## A cap on dials

At 1,000 boxes, some machines went from 30% busy to 80% during the cut. To see why, I ran 220 sites of two boxes on one machine, cut off 18, and gave three of those 50 misses a second each. One run of each, means of those six boxes:

| | open files, at most | CPU during the cut | handshakes a second after it | p99 after it |
| --- | --- | --- | --- | --- |
| no cap | 532 | 10 to 16% | 76 | 2.7 s |
| 32 dials to strangers at once | 475 | 10 to 16% | 78 | 1.9 s |

That is a small gain, since most dials there are to planned boxes. I kept the cap because I expected strangers to outnumber those at 4,000 boxes. **That was a mistake.** I tested that it limits dials, and not that a holder in reach still gets one.
[An independent check](earlier-audits.md#the-cap-on-dials-starves-a-reachable-holder) showed that it may not, and the cap was taken out again. The limit belongs on searches, and not on calls to a known holder.

## Guesses and known holders

So a call can now be marked as a *guess*, and only guesses [share 32 dials](../docs/design/mesh.md#behind-a-cut). One that gets none fails at once with an error of its own, so the box isn't taken for silent, and is still dialled when it is wanted as a holder.
The check's experiment is kept as `TestAHolderInReachIsAnsweredHoweverManyStrangersAreSilent`.

**That alone did little.** On 500 real boxes in 100 sites, with 8 sites cut off for 20 s and 13 reads a second at each box of one of them, dials to strangers went from about 68 a second to 60. Handshakes in the 2 s after the heal went from 319 to 256,
of which some 140 are the box's planned connections. (One run each.) I had believed the diagnosis that searches were the storm. But every miss has three holders and three registrars, and a read that waits for the cut to heal dials them again every 4.4 s.
So a silent stranger now rests for 6 s, and not 3, for as long as many dials hang; when the cut heals they end, and so does the longer rest. One real mesh and read path in simulated time, cut off from 4,000 boxes in 500 sites, with 20 misses a second:

| dials a second, less the 82 to planned boxes | before | after |
| --- | --: | --: |
| reads that are refused at once | 197 | 115 |
| reads that wait 27 s | 406 | 208 |
| dials of all kinds under way, each a handshake if the cut healed then | 649 | 381 |

| option | verdict |
| --- | --- |
| One dial stands for a whole site, known holders included. | Only reasoned about. A box with no power is as silent as a cut, so it would hide its site-mates. |
| A waiting read's retries are guesses. | Only reasoned about. They share their fetches with new reads, which are promised more. |
| Searches never dial. | Only reasoned about. One dead envoy would hide a site for good. |

Two things came up on the way. An envoy that had failed was not asked again for 10 s, so after a heal misses were dialled, though detours worked. And a search that can't dial ends in a round trip, not a second, so the limit of 16 at once
no longer limited their rate: a box in reach was asked 200 times in 1.3 s. Such a search now keeps its turn for the second.

## A leader that is only slow

With 768 publishes at once, 220 boxes on 4 cores lose their leader just as 440 on 8 do. Every box is then busy, so the leader gets its fair share, a few per cent of a core, and runs seconds late. My guess was that heartbeats
were queueing behind handshakes: each new leader made 150 to 240 of them, and they were 20 to 30% of its profile. So I tried five remedies for that, with 4,000 objects of 2 KB, each tried ten times by the lab. The machine was shared, and the times are noisy.

| | runs | the preload | elections |
| --- | --: | --- | --- |
| as it was | 7 | gave up in six; 27 s in one | 1 to 8 |
| one handshake computing at a time, voters' connections never shed, proposals kept on detours and retried with backoff | 1 | gave up | 4 |
| those, and no election while anything is heard from the leader's box | 1 | gave up | **0** |
| elections three times as slow | 1 | gave up | 1 |
| **a write doesn't give up while the ledger moves** | 2 | 21 and 30 s | 1, 2 |
| that, with the backoff | 3 | 19, 27 and 44 s | 1, 1, 3 |
| that, with the second row's | 1 | 54 s | 4 |
| that, with the third row's | 1 | 19 s | 0 |

The third row showed that elections were a symptom. A write gave up after 4 s if its box's last confirmation was 3 s old, and behind a slow leader they are all that old on arrival. The client then staged its bytes again, and the
abandoned commit's veto was one more proposal, so the machine stayed saturated with work that came to nothing. A write now counts any new entry or confirmation as a sign of life. Clients that wait use no CPU, which is all the admission control that was needed.
With a dead leader nothing moves, and a write is refused as soon as before. Nothing else was kept: holding elections back would slow every real failover.

At the full size, once each: before, the lab gave up with 381 objects published and three elections; after, all 4,000 took 33 s, with one election. Publishers that don't wait for their answers still meet no gate.

## The run that was not repeated

The same workload was planned for 250 machines, and the request for them failed after ten minutes. So did one for 200 smaller machines, to play a quarter of the rate. A failed start is paid for, and the two took
427 core-hours, where every run in this second half took 127 together. Asking for a few dozen machines at a time would have found the shortage for much less.

## The whole network on a budget

There were 200 core-hours left, where the full rate needs about 500. I meant to put 20 boxes on each machine of 2 cores, at a tenth of the rate. A rehearsal on eight showed that they can't carry it: a box took 4.4% of a core at 10 reads a second,
against 11% at 100, and the lab and the tunnels took more than the boxes did. Most of the cost doesn't shrink with the rate. On 4 cores, 27 boxes kept a machine half busy, so I took 4 cores and a twentieth of the rate.
The rehearsals also found that the lab preloaded too many at once for so few cores, and that a start time typed by hand comes too late. For the run, a script wrote it as soon as every machine was waiting.

`plan` doesn't know that floor copies lean toward the middle of town, whose boxes then serve more misses. I estimated each box's share from the trios and the round trips, and swapped sites between machines in the inventory until the estimates were level:
the busiest went from 1.48 times the median to 1.09. That is not in `plan`, and I did not check the estimate against a run without it.

The machines took 7 minutes to start, and the network 7 more to form, load, play and hand in its records. That was 176 core-hours, so there was one try. [It failed, by two probes](../docs/SCALE.md#4000-boxes-at-a-twentieth-of-the-rate).

One was a box that had just imported a snapshot. Reads wait for a confirmation after a start, but only for 700 ms, and this box had been running for 18 s. They now wait up to 3 s after a snapshot too;
`TestABoxDoesNotAnswerFromASnapshotThatItIsAboutToLeaveBehind` fails without that.

The other I first put down to slow dials, wrongly. That box's ledger was behind, and [it now waits](after-a-heal.md).
