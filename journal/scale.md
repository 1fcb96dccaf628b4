# The climb to 4,000 boxes

[docs/SCALE.md](../docs/SCALE.md) says where things stand. This has the runs that failed, why things were changed, and
what I got wrong.

## The third run of 4,000

[earlier-scale.md](replaced/earlier-scale.md) has its figures. There were 400 core-hours for everything, so there was one try, and
no rehearsal on 60 machines.

### Rehearsals

Each is one run at 100 reads a second for each box, and 50 publishes a second. Together they took 27 core-hours.

| boxes | machines | what differed | result |
| --- | --- | --- | --- |
| 200 | 10 of 4 cores | the full rate at once, on empty caches; `--shrink 10` | **Collapsed.** The player was 6 s late after 10 s, and never caught up. 559,000 reads had failed when I stopped it. |
| 200 | 10 of 5 cores | a ramp of 60 s; `--shrink 20`; boxes on one thread each, at a lower priority than the lab | No promise broken; 10 of 3.6 million reads failed that had a box and a copy. The median machine was 85% busy while caches filled. The p99 was 277 ms at the peak, and 9.6 s after the heal. One box reached 152 MB. |
| 500 | 25 of 6 cores | a ramp of 40 s; `--shrink 10` | [Passed](replaced/earlier-scale.md#500-boxes), with the median machine at most 65% busy. |

Two changes made the workload easier, and both were made before the run. The ramp is one: the first rehearsal shows what
happens without it. The other is that a failing machine's boxes came from all round a large site, which is
now `--spread-failures`. The lab's clients
turn to the site's next box, as the workload format says, so 52 dead boxes in a row would have sent all their readers to
one. The Go client shuffles each site (`TestADeadBoxsReadersSpreadOverItsSite`), and needs no such help.

Filling the caches costs more than serving from them. In the second rehearsal the machines were as busy at half the
rate, 30 s in, as at the full rate a minute later. At the peak a box still made 40 to 54 prefetches a second.

### Where the time went

| step | seconds | core-hours |
| --- | --: | --: |
| starting 197 machines, in three batches | 508 | 120 |
| copying the programs to them, and launching | 293 | 97 |
| making shares, joining, and publishing the catalogue | 239 | 79 |
| playing | 179 | 59 |
| closing, collecting and merging | 370 | 15 |

**I had allowed 30 s for the copy,** having never timed it apart from the other steps. That mistake cost the eight
minutes. With the catalogue already loading, I moved the faults forward in every share, so that they would happen at
all. They therefore fell on a network that was still filling its caches.

The first box's machine took 70 s to make its share, since it makes all of the interchange's reads to keep a few, and
everyone waited for it. The other 3,999 then joined in under 15 s. One machine's lab took a minute longer than its boxes
to call them ready, and I did not find out why. 207 boxes passed 150 MB during the preload, the highest with 182. One
box logged that a site-mate had withheld ledger entries, which none had reason to.

### What went wrong in it

**Filling the caches overloaded most machines.** I had sized them for a fifth more than the rehearsal's cost. At the
peak a box took 11% of a core, against 8.2, and the median machine reached 86%, against 65. From 25 s to 60 s the median
wait was 20 to 110 ms. The leader lost its quorum at 33 s, and another took over in 0.35 s. Over the whole run boxes
shed 14.6 million tries. By 70 s the median was back to 4 ms, under the same load.

**One machine never recovered.** It had six of the interchange's boxes and a small station, and 257,778 of the 278,451
failed live reads, nearly all timeouts. Its boxes' CPU *fell*, from 2.0 cores to 0.7, while the lab's rose from 0.9 to
1.5, with 120,000 requests under way. A read that waits a second for one of the lab's rationed connections also asks the
next box, and the interchange has 136. So this looks like the lab's own collapse, but that is not proved.

**Boxes behind the cut were overloaded after it healed, and their memory grew.** This one is the system's: see
[sweeps](#sweeps-that-piled-up).
One such box had 705 suspects at the heal, and made 538 handshakes in the next 12 s. Its machine went from 1.4
cores of boxes to 3.0, and had 18,000 reads under way 20 s later. Boxes there reached 373 MB. On a machine whose boxes
had also just been restarted, one reached 656 MB, and 17,722 live reads failed. No heap profile was taken. Thirty boxes
overloaded on four cores, through a cut, stayed under 115 MB, so overload alone doesn't do it. My guess was a backlog of
other boxes' messages, which pass no gate: each connection may have 1,024 handlers and 32 MiB waiting, and nothing
bounds their sum. Boxes on the machine that never recovered also reached 334 MB, with no cut, just as their clients
left.

**Three records were cut short.** Those machines were still waiting out their last requests when the time was up. Their
reads were kept, all but the last few seconds', but not their faults, probes, preloads or audits. I gave `merge` empty
tables for those, so most of what it reported is about the gap:

| reported | what the record shows |
| --- | --- |
| 374,913 `exact` | Every one is a read whose client found the bytes right, of a publish that is in no record. Each such object was preloaded in a site, or published at a box, of those three machines. No read had the outcome `wrong`. |
| 6,170 `saved` | The 39 boxes without an audit would hold about 6,140 copies, at the others' mean of 157. The 20 that were listed each lack just one. That fits, but a real loss could hide among them. |
| 3 `placement` | Not explained. Each may be a copy that moved to one of those boxes. |
| 5 `visible`, by reads | All at boxes that had been restarted under 4 s before, which the check could not know. The promise gives them 10 s. |
| 4 `visible`, by probes | **Real.** Two overloaded boxes reset the probe's connection. Boxes evicted 67,150 client connections in the run, which is the likely cause. |

The lost faults also put about 40,000 reads at dead sites among the 317,033 that `merge` says had a box and a copy.

### Before another

- Reproduce the heal at a few hundred boxes with too few cores, and take a heap profile. If the guess is right, bound a
  box's handlers and queued bytes as a whole.
- Bound the tries that the lab has waiting for a connection, so that its own queue can't outlast an overload.
- Have the lab write its small tables as it goes, so that a machine that is stopped still leaves a record.
- Copy the programs, and make the shares, on each batch of machines while there are few to keep waiting.
- Allow 1,600 cores for 30 minutes, which is 800 core-hours.

## Sweeps that piled up

The third run's boxes began to grow during the cut, before it healed. The cause that could be reproduced is the
**sweep**, in which a search asks every site. It needs many sites, which is why thirty boxes did not show it.

### What was wrong

A profile of a cut-off box, among 400 in 336 sites, had 9,700 goroutines. Nearly all were searches' questions, or the
goroutines that timed them. The other boxes' messages were not the backlog, and nor were repairs.

- Sweeps were spaced by when they began. Slow answers lengthen the time that a question is allowed, so a busy box had
  more sweeps under way at once, which made it busier.
- The spacing counted only the local registrars. When they are slow, a sweep asks every other box too.
- Any search that took 250 ms began a sweep, which ran to its end even if the known holder answered a moment later. So
  overload alone kept sweeps going after a heal.
- Each question had a second goroutine, which woke eight times a second: 30% of the box's CPU. Each also had its own
  copy of the list of versions, and each version its own map of the boxes asked.

### What changed

No sweep begins while 512 questions of earlier ones are out, and the spacing counts every question that it puts. A sweep
that no search waits for is called off, and is no evidence. Questions share their bytes, and are timed without a
goroutine. Whom a sweep asks, and what counts as silence, are as before.

The messages being handled now have a bound for the whole box too, though no profile showed them piling up.

### Figures

    tidewater-lab generate target --shape metro --boxes 400 --machines 20 --rate 2400 --publishes 10 \
        --objects 10000 --one-hit -1 --disk-factor 40 --shrink 10 --warmup 5s --duration 65s

The events were edited. The only fault is a cut of 16 boxes in 8 sites, from 20 s to 40 s. Those boxes were given most
of the reads, and held to two cores; the rest had 13 or 14. All had `GOMAXPROCS=1` and `TIDEWATER_WARM_PEERS=24`. At 60
reads a second the other boxes' reads were thinned, and publishes cut to 3 a second. Each column is one run on a shared
machine, whose record was not checked against the promises.

| reads a second at each cut-off box | 60, before | 60, after | 100, before | 100, after |
| --- | --: | --: | --: | --: |
| their two cores, just before the cut | 57% busy | 55% | 98% | 85% |
| the most goroutines seen in one of them | 3,060 | 1,874 | 9,721 | 2,467 |
| the most memory in any of them, MB | 149 | 113 | 172 | 136 |
| their median wait, 10 to 15 s into the cut | 11.2 s | 43 ms | | |
| the same, 0 to 5 s after the heal | 6.5 s | 3.0 s | | |
| the same, 5 to 10 s after | 2.5 s | 15 ms | | |
| their p99, 10 to 15 s after | 2.0 s | 312 ms | | |
| requests under way, just before the cut | 110 | 99 | 2,629 | 601 |
| the same, 20 s after the heal | 45 | 54 | 34,880 | 440 |
| requests that had failed by then | 78 | 40 | 3,194 | 164 |

The third column had not recovered when it was stopped, but it also began with a longer backlog. With three cores, at 60
reads a second, the old build recovered about as the new one does with two. In simulated time, with 800 slow boxes, the
questions out at once were 2,026, and 1,711 were asked a second. `TestSweepsDoNotPileUpWhenEveryBoxIsSlow` now holds
them to 1,312 and 1,000.

### What is left

- **It has not been run at 4,000,** and no box here came near 656 MB. That this was the whole cause there is not shown.
- The cut-off boxes still used all of their two cores in the cut, and for over 5 s after it. The largest share, about a
  quarter, is dials and then handshakes: a sweep dials one box in each site. The median wait was 4.2 s as the cut ended.
- One sweep may still ask every box at once, and asking silent boxes again is bounded only by the roster.
- Bytes waiting to be sent, and messages half received, are still bounded only for each connection.

### The probes

The third run's "7 s or more" is the time to reach the *last* of 4,000 boxes. By the probes' records, the median box had
each new version within 0.6 s of its acknowledgement, and nine in ten within 1.3 s. The tail was on a few machines: for
most probes, five or fewer of the 200 had a box later than 7 s, and 34 did at the heal. So versions spread promptly, and
overloaded machines answered late. The records don't say how much of that was the box, and how much the lab beside it.

## Earlier builds

All that follows was measured before the read path, the transport and placement were rebuilt.

## Sharing warm connections

A box keeps 176 connections. Among 4,000 boxes, nearly every holder is therefore cold, and a miss would take three round
trips instead of one. The options were only reasoned about, but for the last:

| option | verdict |
| --- | --- |
| Keep all 4,000 warm. | 57 KB each once used: 228 MB, and it grows with the network. |
| Resume TLS sessions, with early data. | TCP's round trip remains, and Go's TLS has no early data over TCP. |
| TLS from end to end, through a relay. | The handshake still crosses the far link. |
| Have `fetch` choose a site's lead by who is warm. | The lead would depend on the holder, and requests would no longer merge. |
| **Carry the call over the envoys' connection, inside the mesh.** | Chosen. Nothing above the mesh changes, but for the price of a cold link. |

On a fake clock, with 20 ms between sites, a cold read takes 24 ms (`go test -run ColdBox ./internal/transport/mesh`). I
did not run a large network with detours off, so the gain in p99 is not measured. The cost is plain: at 4,000 boxes a
box sent 640 KB/s on detours, against 468 of object bytes directly, though the extra hops are all inside sites.

The hard part was trust. A carrier can forge both the sender's name and the answer. Allowing only trusted carriers would
be safe and useless, since few real boxes are trusted. So each kind of call says who may carry it, and the default is
nobody. Proposals go through trusted boxes so that the leader needn't shake hands with each publisher: during the
preload it made about 40 handshakes a second, for 5,800 publishes. In the lab every box is trusted, so a real network
would gain less there.

The pacer reads a call's transit as the queue on a link. A detour's first hop is inside the site and would have hidden
that queue, so the answer carries the time of the hop that crossed.

A box used to measure 256 sites, and plan only for those, so half the envoys would not have known their job. It now
measures 640.

## Storms of dials

The first trial was 240 boxes as four hosts, on a machine that was already overloaded. The times were worthless, but it
showed what overload does: each late answer made a suspect, each suspect was dialled every 1.2 s for a minute, and the
handshakes made more answers late. A box had 154 suspects on average and up to 465 sockets, and the relay ran out of
files. Probing suspects is right in a full mesh, where they are few. In a large network a stranger is now left alone,
and forgiven after 3 s.

That was not enough. In the 4,000-box run the worst boxes had 1,325 suspects, 5,219 sockets and 232 handshakes a second,
because a slow detour ends in a dial. Now it doesn't, once 8 dials are under way.

At 500 boxes the busiest box made 133 handshakes a second with no fault at all. I put it down to scent, which dialled
any cold box in a near site, and gave scent the detours too. With both changes, on the same workload:

| 500 boxes on 25 machines | handshakes/s, mean | most | CPU of a box | p99 in the warmup | at the peak | while machines fail (live reads) |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4.6 | 133 | 11.0% | 84 ms | 21.1 ms | 33 ms |
| after | 0.9 | 11 | 9.5% | 47 ms | 20.6 ms | 107 ms |

Those are single runs, and other changes landed between them. The last column got worse, as did the slowest time to be
visible (0.8 to 6.0 s), and I don't know whether that is these changes or chance.

## Starting

Every box decoded the whole roster again for each batch of enrolments. I fixed that from reading the code, and have no
figure from before. After it, 4,000 boxes joined through one in under 25 s.

`tidewater dev --sites 100 --boxes 5 --empty` was ready in 54 s on 32 busy cores, with a load average of 540. On 8 cores
it failed after 161 s: handshakes timed out and were made again, and the leader, starved with the rest, stepped down
three times. Started no more than four for each core ahead of those that are ready, the same boxes take 77 s.

Its idle boxes had 41 MB, and at most 54, with only some 5 MB live. The rest was garbage from the start, which the
collector's 32 MB of slack let lie. Less slack would cost reads, so a box now collects when it has been quiet for 5 s:
19 MB, and at most 25.

## The workload

`generate target` was only a rush hour, in 761 sites, with 45% of the objects preloaded through one of them. It now has
the faults, 501 sites, and an even preload. Its interchange was a station of eight boxes, and before any run the shares
showed that machine getting 34,000 reads a second. I made the interchange the largest site, **and did not look at the
shares again**. It had 9,000 a second on each of seven machines, and that sank the one full run. Counting the lines of
200 files would have shown it.

## What the full run taught the lab

- A machine learnt of other machines' publishes only as its own player read ahead. A late player therefore called right
  answers wrong, and its audit disowned good copies. It now learns of them all before the clock starts. The check that a
  publish had begun before it was read is made by `merge`, and is unchanged.
- With `--linger 20s`, the machines that were on time shut down while late ones were still reading back. The default of
  100 s would have been nearly enough.
- The player has no limit on requests under way short of a million, so once behind it only falls further.
- Sifting 400,000 events a second on every machine, and guessing a start time, were removed beforehand: see shares and
  `--start-file` in [lab.md](../docs/reference/lab.md).

The machines were 56% busy on average, so the run might fit them if boxes were dealt out by load. That would make it a
fair test, but not a pass: the machines that kept up had a p99 of 63 ms.

## A large catalogue on one machine

24 boxes, 200,000 objects of about 1 KB, 100 reads a second each (`generate rush --boxes 24 --rate 2400 --objects 200000
--shrink 50 --one-hit -1 --disk-factor 6`, with 10,000 puts and a wipe added by hand). The preload took 79 s. 500
publishes a second for 20 s were all acknowledged, at 115 ms (p50) and 210 ms (p99). Memory that can't be reclaimed was
112 MB at the median and 210 at most, though each box had 25,000 floor copies where one among 4,000 has 150. Go's
collector lets a heap reach twice what is live, plus our slack, so the next saving was [there](#memory).

## Dealing by load

I fitted each box's CPU at the peak of the failed run, by least squares, leaving out the interchange and the boxes that
were hedging hard (3,771 remained). In % of a core it was 6.9, plus 3.1 for each 100 reads a second at the box, plus 4.3
for each 100 in its site's mean, plus 10.3 divided by the site's boxes. That cut the scatter from 4.1 to 2.6. A term for
how central the site is took it only to 2.4, and was left out. The weights in `span/expect.go` are these, with an
allowance for the relay and the clients, rounded. Loads are kept for each 5 s, so that a train or a failover counts
where it falls.

The workload did not change, and the same 200 boxes are killed. They get 14 of 250 machines to themselves. The plan
shows one thing that counting had hidden: 16 of the interchange's boxes die together, and all their clients turn to the
same next box. That is over 7,000 reads a second, so it gets a machine of its own. Whether it copes is not known.

At 1,000 boxes the plan expected the busiest machine to have 1.19 times the mean load. It had 1.8 times (77% busy
against 42%). The machines' speeds differ, and I did not find out how much of the gap is that.

## Was it the size?

From 100 boxes to 4,000, CPU grew 3.4 times and news 6 times, and news reaching its 124 sites was a suspect. But the
catalogue had grown 40 times too. So I gave 500 boxes in 76 sites the large catalogue. They used 14.6% of a core where
4,000 had used 14.8, and sent 48.8 KB/s of news against 47.8. In both, 19% of reads left their site. It was the
workload, and a run an eighth of the size shows the same costs. Most of the news is overheard inside a site: in the
4,000-box run, boxes in sites of more than 32, which don't overhear, sent 4 KB/s, and the rest 55.

That run's profile (eight boxes, 10 s each) had 38% of the CPU in hearing news, and the 1,000-box run's had 19%:

| | before | after | what changed |
| --- | --- | --- | --- |
| finding a version's record | 14.1% | 6.1% | A cache of 8,192, by version. |
| finding the nearest copy | 11.3% | 5.3% | Not asked for a piece that is read here, and a link is looked at only if it could win. |
| the trail of holders, a box | 13.4 MB | 3.7 MB | A holder is four bytes, with no pointer. |
| allocated, a box | 10.1 MB/s | 5.6 MB/s | Choosing a lead no longer makes three slices. |

[Other savings](cpu.md) landed between the two, so the last row and the fall from 14.6% to 11.3% of a core are not all
due to these. Fewer rings, or a slower tick, would save more, and change what is placed. They were not tried here.

## Memory

| option | verdict |
| --- | --- |
| Let the heap double, with 32 MiB of ballast. | Median 141 MB and p99 194, at 4,000 boxes. |
| Go's soft memory limit. | Only reasoned about. An overloaded box would spend up to half its CPU collecting. |
| A lower `GOGC` for all, with more ballast. | Only reasoned about. Small heaps would be collected more often, for no gain. |
| **Shrink the slack as the heap nears an aim, down to a fifth.** | Chosen. Alone, with an aim of 104 MiB: median 116 MB and p99 131, at 500 boxes. With the smaller trail, and 96 MiB: 99 and 116, at 1,000. |

On 24 boxes with 200,000 objects (the command above, for 330 s, with the aim at 104 MiB) the highest that a box reached
was 128 MB at the median. Two boxes reached 159 and 166, with 120,000 and 113,000 floor copies. I lowered the aim
afterwards. At 500 and at 1,000 boxes, 21 passed 150 MB as the cut ended. I take them to have been holding reads that
waited for it to heal, but did not confirm it.

Those two boxes were in the middle of town. A tiny object costs nothing on a disk, so only its distance from readers
counted, and the same trios won every time. But each copy also takes memory, and a file.

| option | verdict |
| --- | --- |
| Count each copy as at least 4 KB of disk. | Only reasoned about. On a large disk that is still nothing, and it is memory that runs out. |
| A hard limit on copies. | Only reasoned about. It would refuse publishes that fit. |
| Level the counts always. | Only reasoned about. It gives up nearness in the usual case, of a few hundred copies a box. |
| **A price that goes as the square of the count: 10 ms at 25,000.** | Chosen. The same 24 boxes had 21,156 to 29,275 copies. With the aim at 96 MiB, the highest that a box reached was 125 MB at the median, and 141 at most. |

On 07af644, whose floors also lean toward the publisher, the counts were much the same, and the memory 135 and 146 MB. I
did not find out why it rose. Only first holders are chosen this way; moves and repairs don't look at the count.

## The voter that was never idle

Among 500 idle boxes the leader used 0.32% of a core, and the next busiest 0.32, but for one at 0.76, with 1.2
handshakes a second. The 40 inner sites each followed the nearest voter, and in `dev` the voters stand at one end of the
line. Forty children and 144 planned connections don't fit in 176. In a large network the sites are now dealt out. The
leader's ledger traffic at 1,000 boxes was then 311 KB/s, against 496 at 500 before. Idle again, on 14 cores of a busy
machine, the leader used 0.51% of a core and the next box 0.45, with no handshakes. The median had gone from 0.18 to
0.23.

## The voters' wards

In the second 4,000-box run, four voters made 520 to 700 handshakes a second with no fault at all, and used half a core
each. At 1,000 boxes the leader had made 2. In between, each box had been given a second
[lookout](../docs/design/ledger.md#following), "only over a connection that is open anyway". For many the only such box
upstream was a voter. The voter then told up to 256 wards of every record, with 32 connections to spare, and dialled
each that it had just dropped. That kept the connection open often enough for the ward to ask again. Besides, a lookout
that had once been slow was never forgiven, so wards drifted up to the voters.

Never dialling a ward would do, but in a quiet network the first lookout's connection may be closed too. So a ward now
says which kind it is, and a lookout is tried again after 30 s. With `dev --sites 100 --boxes 5 --empty` and 10
publishes a second through random boxes, one run each:

| the five voters | handshakes a second | CPU, % of a core |
| --- | --- | --- |
| before | 63 to 262 | 10 to 28 |
| after | 0 to 0.3 | 3.3 to 3.9 |

So it could have been seen on one machine. The idle test had no publishes, and the runs with publishes came before the
change.

## A cap on dials

At 1,000 boxes, some machines went from 30% busy to 80% during the cut. To see why, I ran 220 sites of two boxes on one
machine, cut off 18, and gave three of those 50 misses a second each. One run of each, means of those six boxes:

| | open files, at most | CPU during the cut | handshakes a second after it | p99 after it |
| --- | --- | --- | --- | --- |
| no cap | 532 | 10 to 16% | 76 | 2.7 s |
| 32 dials to strangers at once | 475 | 10 to 16% | 78 | 1.9 s |

That is a small gain, since most dials there are to planned boxes. I kept the cap because I expected strangers to
outnumber those at 4,000 boxes. **That was a mistake.** I tested that it limits dials, and not that a holder in reach
still gets one. [An independent check](audits/earlier-audits.md#the-cap-on-dials-starves-a-reachable-holder) showed that it may
not, and the cap was taken out again. The limit belongs on searches, and not on calls to a known holder.

## Guesses and known holders

So a call can now be marked as a *guess*, and only guesses [share 32 dials](../docs/design/mesh.md#behind-a-cut). One
that gets none fails at once with an error of its own, so the box isn't taken for silent, and is still dialled when it
is wanted as a holder. The check's experiment is kept as `TestAHolderInReachIsAnsweredHoweverManyStrangersAreSilent`.

**That alone did little.** On 500 real boxes in 100 sites, with 8 sites cut off for 20 s and 13 reads a second at each
box of one of them, dials to strangers went from about 68 a second to 60. Handshakes in the 2 s after the heal went from
319 to 256, of which some 140 are the box's planned connections. (One run each.) I had believed the diagnosis that
searches were the storm. But every miss has three holders and three registrars, and a read that waits for the cut to
heal dials them again every 4.4 s. So a silent stranger now rests for 6 s, and not 3, for as long as many dials hang;
when the cut heals they end, and so does the longer rest. One real mesh and read path in simulated time, cut off from
4,000 boxes in 500 sites, with 20 misses a second:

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

Two things came up on the way. An envoy that had failed was not asked again for 10 s, so after a heal misses were
dialled, though detours worked. And a search that can't dial ends in a round trip, not a second, so the limit of 16 at
once no longer limited their rate: a box in reach was asked 200 times in 1.3 s. Such a search now keeps its turn for the
second.

## A leader that is only slow

With 768 publishes at once, 220 boxes on 4 cores lose their leader just as 440 on 8 do. Every box is then busy, so the
leader gets its fair share, a few per cent of a core, and runs seconds late. My guess was that heartbeats were queueing
behind handshakes: each new leader made 150 to 240 of them, and they were 20 to 30% of its profile. So I tried five
remedies for that, with 4,000 objects of 2 KB, each tried ten times by the lab. The machine was shared, and the times
are noisy.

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

The third row showed that elections were a symptom. A write gave up after 4 s if its box's last confirmation was 3 s
old, and behind a slow leader they are all that old on arrival. The client then staged its bytes again, and the
abandoned commit's veto was one more proposal, so the machine stayed saturated with work that came to nothing. A write
now counts any new entry or confirmation as a sign of life. Clients that wait use no CPU, which is all the admission
control that was needed. With a dead leader nothing moves, and a write is refused as soon as before. Nothing else was
kept: holding elections back would slow every real failover.

At the full size, once each: before, the lab gave up with 381 objects published and three elections; after, all 4,000
took 33 s, with one election. Publishers that don't wait for their answers still meet no gate.

## The run that was not repeated

The same workload was planned for 250 machines, and the request for them failed after ten minutes. So did one for 200
smaller machines, to play a quarter of the rate. A failed start is paid for, and the two took 427 core-hours, where
every run in this second half took 127 together. Asking for a few dozen machines at a time would have found the shortage
for much less.

## The whole network on a budget

There were 200 core-hours left, where the full rate needs about 500. I meant to put 20 boxes on each machine of 2 cores,
at a tenth of the rate. A rehearsal on eight showed that they can't carry it: a box took 4.4% of a core at 10 reads a
second, against 11% at 100, and the lab and the tunnels took more than the boxes did. Most of the cost doesn't shrink
with the rate. On 4 cores, 27 boxes kept a machine half busy, so I took 4 cores and a twentieth of the rate. The
rehearsals also found that the lab preloaded too many at once for so few cores, and that a start time typed by hand
comes too late. For the run, a script wrote it as soon as every machine was waiting.

`plan` doesn't know that floor copies lean toward the middle of town, whose boxes then serve more misses. I estimated
each box's share from the trios and the round trips, and swapped sites between machines in the inventory until the
estimates were level: the busiest went from 1.48 times the median to 1.09. That is not in `plan`, and I did not check
the estimate against a run without it.

The machines took 7 minutes to start, and the network 7 more to form, load, play and hand in its records. That was 176
core-hours, so there was one try. [It failed, by two probes](#4000-boxes-at-a-twentieth-of-the-rate).

One was a box that had just imported a snapshot. Reads wait for a confirmation after a start, but only for 700 ms, and
this box had been running for 18 s. They now wait up to 3 s after a snapshot too;
`TestABoxDoesNotAnswerFromASnapshotThatItIsAboutToLeaveBehind` fails without that.

The other I first put down to slow dials, wrongly. That box's ledger was behind, and [it now waits](replaced/after-a-heal.md).

## The aims, as they stood

| aim | seen | |
| --- | --- | --- |
| a held object at 0.8 times nginx's rate, on 2 cores | [0.91 to 1.13 at 1 KB, and 0.93 at 64 KB](express-lane.md#flat-out); with TLS, 1.2 and 1.9. The p99 is up to three times nginx's. In one run of `328b49a` (`tidewater-lab hit --trickle 1s --flood 2s`), on a faster machine: 0.99 and 0.86, and with TLS 1.18 and 1.51; without TLS the p99 was 4.6 and 6.0 ms, nearly seven times nginx's. | met |
| 500 boxes on one machine, ready in 4 minutes | 47 s on 14 cores, and 84 s on 8. 1,000 took 195 s on the 14; in a first try, with other work on those cores, they stalled at 795. | met |
| an idle box there: 40 MB PSS, 200 sockets, 0.5% of a core | median 19 MB, 176, 0.23%; at most 22 MB, 180, 0.51%, on a busy machine. Among 1,000: median 19 MB, 175, 0.24%; at most 25 MB, 180, 0.50%. On `328b49a`, among 500 on a quiet machine (ready in 24 s): at most 22 MB, 180, 0.43%. | met on a quiet machine; on a busy one the leader's CPU just missed |
| 150 MB that can't be reclaimed, with 200,000 objects and 100 reads/s | Among 24 boxes, over 5 minutes: median 125 MB and at most 141, and on a later commit 135 and 146. Among 1,000, with 110,000 objects: median 99 MB, at most 143 until the cut, and 161 during it and after. | met with no faults, and little to spare. Missed under faults by 2% of the 1,000, and by 8 of 4,000 (at most 170 MB). |
| an empty disk is ready in 30 s | 6 s among 1,000 boxes under load; 19 and 32 s among 4,000, the second on a machine that was 97% busy | missed once |
| 500 small publishes a second | 10,000 in 20 s on 24 boxes, none failed, p99 210 ms; 3,700 a second into 4,000 boxes with the caps off | met |
| a box's costs grow as the logarithm | [With one catalogue,](#what-a-box-spends) CPU and news grow 1.35 times from 100 boxes to 1,000, and not at all from 500 to 4,000. | met in those two steps, on different commits. [The voters' load](#the-voters) grew faster, through a bug that has since been fixed. |
| the full run, with no promise broken | [failed](#4000-boxes-at-the-full-rate) | missed |
| a p99 of 25 ms outside the faults | 30 ms at 1,000 boxes, 30 s after a cold start | missed |

## The runs

    tidewater-lab generate target --boxes N --machines M --shrink 10 --out target

Then `plan`, `run` and `merge`, as in [lab.md](../lab/bench/README.md#on-several-machines). Each box brings 100 reads
a second, 50 objects and 750 riders. Round trips are 2 to 80 ms, and uplinks 100 Mbit/s to 5 Gbit/s. Caches start empty
and get the full rate at once. After 30 s of warmup come 60 s: the peak, a flash crowd on one clip, the boxes of one
machine in twenty (and at least one) killed and started again, a cut that takes a twelfth of the boxes, and the
recovery.

**Objects and disks were a tenth of their real size:** a read averaged 6 KB and the catalogue 45 GB. The links were not
scaled, so they were far less full than they would be.

The machines were virtual, each with 8 AMD EPYC cores and 32 GB, and ran about 20 boxes, their relay and their clients.
Traffic between them went through tunnels that used the same cores, and their speeds vary. Each row is one run.

| boxes | sites | machines | reads/s | p99 at the peak | in the flash crowd | failed, with a running box and a copy in reach | other failures: no box, no copy | slowest to be visible | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 21 | 5 | 10,000 | 13.4 ms | 14.2 ms | 1 of 889,923 | 26,977 and 480 | 0.5 s | passed |
| 160 | 28 | 8 | 16,000 | 15.8 ms | 14.7 ms | 0 of 1,438,780 | 24,672 and 147 | 1.2 s | **failed** `disk` |
| 500 | 76 | 25 | 50,000 | 21.1 ms | 21.2 ms | 0 of 4,502,092 | 20,351 and 1,272 | 0.8 s | passed |
| 500, after the last changes | 76 | 25 | 50,000 | 20.6 ms | 20.8 ms | 0 of 4,502,092 | 20,397 and 1,283 | 6.0 s | passed |
| 4,000 | 501 | 200 | 400,000 | a failure | a failure | 2,484,417 of 34,787,880 (7.1%) | 121,579 and 145,997 | over 10 s | **failed** |

From 160 boxes up, the lab warned that its relay was late (2 to 11 ms at p99 on the worst machine, and 78 ms at 4,000),
so the times are pessimistic. While restarted boxes and a healed cut catch up, the p99 at 500 boxes is 75 to 86 ms. At
160, two boxes had 0.9 and 1.7 MB above their floor when the clock started, about 40 s after the preload. The likely
cause is an abandoned upload, which a box then kept for 45 s. That was [reproduced at 100 boxes, and
fixed](abandoned-uploads.md).

### With the full network's catalogue

A catalogue of 50 objects for each box flatters a small network: it is soon all in the caches. These runs have the
80,000 objects that the full network reads more than once, and the same share of reads that are of an object read only
once. Their boxes were dealt to machines by load.

    --boxes 100  --machines 5  --objects 83000  --one-hit 0.036 --disk-factor 2.5
    --boxes 500  --machines 25 --objects 95000  --one-hit 0.158 --disk-factor 7.8
    --boxes 1000 --machines 50 --objects 110000 --one-hit 0.273 --disk-factor 12.6

| boxes | commit | sites | machines | how busy: mean, worst 5 s | reads/s | p99 at the peak | in the flash crowd | failed, with a running box and a copy in reach | other failures: no box, no copy | slowest to be visible | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | d266d6f | 21 | 6 | 31%, 70% | 10,000 | 29.2 ms | 26.9 ms | 0 of 899,342 | 16,985 and 0 | 3.6 s | passed |
| 500 | b35ccc6 | 76 | 25 | 60%, 92% | 50,000 | 60.0 ms | 49.1 ms | 4 of 4,503,635 | 22,586 and 583 | 4.3 s | passed |
| 1,000 | 88cd9a8 | 131 | 62 | 42%, 85% | 100,000 | 30.4 ms | 31.1 ms | 0 of 9,008,725 | 41,669 and 0 | 2.3 s | passed |

At 1,000, the 40 boxes of three machines were killed. Live reads had a p99 of 43 ms then, 37 ms during the cut, and 113
ms after it. The relay was 16 ms late at p99 on the worst machine at 500 boxes, and 10 ms at 1,000. A later [cap on
dials](#a-cap-on-dials) was in neither run, and has been taken out again.

### On smaller machines

To find what a smaller machine carries: `--publishes 50`, and 10 reads a second for each box.

    --boxes 160 --machines 8 --rate 1600 --objects 200000 --one-hit 0.024 --disk-factor 4 --shrink 50
    --boxes 100 --machines 5 --rate 1000 --objects 16000  --one-hit 0.2   --disk-factor 4 --shrink 10

| boxes | commit | machines | how busy: mean, worst 5 s | p99 at the peak | failed, with a running box and a copy in reach | slowest to be visible | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 160 | eab2c8d | 8, of 2 cores and 8 GB | 84%, 100% | a failure | 12,871 of 141,911 | over 10 s | **failed** `visible`, 184 times. One machine's player fell over 20 s behind. |
| 100 | f7ef05d | 5, of 4 cores and 16 GB | 37%, 82% | 38.8 ms | 0 of 89,815 | 2.3 s | passed |

### Attempts that gave no figures

Five attempts gave none. 240 boxes as four hosts on one busy machine ran the relay out of files, and broke `disk` and
`saved`. `dev` with 500 boxes never became ready on 8 cores, until it was made to start them gradually. A second
4,000-box run, with the boxes dealt out by load, never began: ten machines failed to get the new programs, and there was
no machine time left to try again. Nor did a third, of the same workload on 250 machines of 8 cores, or a fourth, at a
quarter of the rate on 200 machines of 4 cores: each time, no machines could be started. The 160 boxes above lost their
leader in a first preload, of 2,560 publishes at once on 16 cores. The 100 were once given a start time that had all but
passed.

## 4,000 boxes at the full rate

**What worked.** All 4,000 joined through one box, and the last was ready 47 s after the first was started. 200,000
objects were published in 54 s. No box panicked. The 181 machines that kept up with the clock played 26.8 million reads;
outside the cut, 103 of those made at a live box failed. Through the peak and the flash crowd their waits were 3 ms at
the median, 18 at p90 and 63 at p99.

**What didn't.** On 19 machines the lab's player fell 2 to 105 s behind. Boxes were dealt out by number and not by load,
so the interchange's machines got 9,000 reads a second each where most got 1,900. Four of them collapsed, with up to
250,000 requests waiting in the player, and had 93% of the failures at live boxes. Most of the others held a small site
near the middle of town.

| violations | what the record shows |
| --- | --- |
| 35,953 `exact` | The 35,396 among the workload's own reads were all on late machines. All but 4 were of an acknowledged version, and all but 18 of one due over 0.8 s after the read, which a late player had not yet heard of. Where the row gives a size, it is that version's. So this looks like a fault of the lab, since fixed. But the bytes were not kept, and can't be checked again. |
| 503 `saved`, 3 `placement` | For 429 of them, the missing copy turned up in a late machine's last audit: it had not known whose bytes they were. One publish was acknowledged after other machines had stopped. The other 76 are probably the closing reads that late machines made after the rest had gone. |
| 293 `visible` | **Real.** Starved boxes gave probes no answer, or served an old version, marked stale, 17 to 28 s after a newer was acknowledged. Only the first 20 were looked at. |

## 4,000 boxes at a twentieth of the rate

    tidewater-lab generate target --boxes 4000 --machines 200 --shrink 10 --rate 20000 --publishes 50 --out target

**Scaled down: the reads, 20 times, and the bytes of every object and disk, 10 times.** In 90 s, 1.35 million of the 3
million riders made a read. The rest was whole: 501 sites, 200,000 objects, 50 publishes a second, the delays and caps,
the flash crowd, 201 boxes killed (all those of ten machines), and a cut that took 320. So it says little about a
cache's speed, since half the reads still left their site.

It ran f7ef05d on 200 virtual machines with AMD EPYC cores and 4 GB a core: 189 of 4 cores, the leader's of 6, and ten
of one core with three boxes each. `plan` dealt the boxes to 190, and [sites were then
moved](#the-whole-network-on-a-budget) to level them further. The machines were 41% busy on average, and none passed 85%
until the killed boxes came back and the cut began. Then 39 passed 90%, and the worst relay was 110 ms late at p99. The
last box was ready 84 s after the first, and the catalogue was published in two minutes.

| phase | reads | p50 | p99, of live reads | failed, all at a site with no running box | slowest to be visible |
| --- | --: | --: | --: | --: | --: |
| warmup | 599,254 | 14.4 ms | 59.0 ms | 0 | 0.3 s |
| peak | 240,053 | 9.8 ms | 49.6 ms | 0 | 0.2 s |
| flash crowd | 265,101 | 8.6 ms | 48.4 ms | 10 | 0.2 s |
| machines fail | 276,317 | 9.3 ms | 91.3 ms | 9,769 | 0.3 s |
| cut, as they come back | 263,278 | 10.7 ms | 2.3 s | 0 | **over 10 s** |
| recovery | 156,214 | 10.1 ms | 2.4 s | 0 | **over 10 s** |

Of 2,965 publishes after the warmup, 58 were refused, all while machines were down or during the cut. `saved`, `exact`,
`forward`, `placement` and `disk` held. **`visible` was broken twice,** both times with the answer marked stale:

| what happened | since |
| --- | --- |
| The one box whose disk was wiped took 18 s to fetch the catalogue. It then answered from that snapshot, 15 s out of date, half a second before it had caught up. | Reads now wait for what follows a snapshot, and are refused if it takes too long. That is tested only in simulated time. |
| 10.2 s after the cut healed, a box that had been behind it served an older version. Its ledger had not caught up, though its site-mates' had. Its machine was 96% busy. | A box that has heard that it is behind now waits, and takes entries from a site-mate while a far pull is stuck. [500 boxes on one machine](replaced/after-a-heal.md), with the cut-off sites starved, passed; but so did the old build. |

## What a box spends

Means over all boxes for 12 s of the peak, from `/proc` and `/metrics`, with the full network's catalogue and 100 reads
a second for each box. Compare the first two columns with each other, and the last two: a read was made cheaper between
them. The 4,000 column is from the run that failed, and includes its overloaded machines.

| boxes | 100 | 1,000 | 500, earlier | 4,000, earlier |
| --- | --- | --- | --- | --- |
| CPU, % of a core | 8.4 | 11.3 | 14.6 | 14.8 |
| memory that can't be reclaimed, MB | 98 | 99 | 114 | 141 |
| connections to other boxes | 99 | 169 | 168 | 169 |
| handshakes a second | 0 | 0.4 | 3.0 | 3.7 |
| news of copies and demand sent, KB/s | 37.8 | 50.9 | 48.8 | 47.8 |
| ledger sent, KB/s | 3.4 | 12.0 | 11.8 | 10.4 |
| custody sent, bytes/s | 132 | 11 | 25 | 6 |
| object bytes sent, KB/s | 823 | 628 | 679 | 468 |
| relayed, mostly object bytes, KB/s | 0 | 480 | 377 | 640 |
| **the leader's** CPU, % | 12 | 36 | 30 | 25 |
| the leader's ledger traffic, KB/s | 80 | 311 | 496 | 344 |
| *reads that went to another site, %* | 19 | 18 | 19 | 19 |
| *publishes a second* | 10 | 50 | 50 | 48 |

The logarithm of the size grows 1.5 times from 100 to 1,000, and 1.3 times from 500 to 4,000. CPU, news and memory grow
less. Connections rise to their limit of 176, and stop. The ledger's costs follow the rate of publishing, which is five
times lower at 100 boxes. The leader's CPU also includes its own readers, since it stands in the interchange.

What a box spends depends far more on the catalogue than on the network. With 50 objects for each box, fewer reads miss,
and each miss is news:

| boxes | 100 | 160 | 500 | 4,000 |
| --- | --- | --- | --- | --- |
| *objects* | 5,000 | 8,000 | 25,000 | 200,000 |
| *reads that went to another site, %* | 1.6 | 2.0 | 5.0 | 19 |
| CPU, % of a core | 4.4 | 5.8 | 9.5 | 14.8 |
| memory that can't be reclaimed, MB | 65 | 75 | 89 | 141 |
| news sent, KB/s | 7.9 | 12.2 | 21.0 | 47.8 |

Idle, with the full catalogue, a box among 4,000 had 67 MB that can't be reclaimed and used 1% of a core (medians, soon
after the preload).

### The voters

At 50 publishes a second in both, and with few readers:

| boxes, and reads a second at each | 100, at 10 | 4,000, at 5 |
| --- | --- | --- |
| a box's CPU, % of a core | 4.2 | 4.0 |
| a box's ledger traffic, KB/s | 12.8 | 12.1 |
| the leader's CPU, % | 13 | 54 |
| the leader's ledger traffic, KB/s | 267 | 465 |
| the leader's handshakes a second | 0 | **621** |
| the busiest other voter's CPU, % | 9 | 51 |

The leader's traffic grows 1.7 times, and the logarithm 1.8. The handshakes were [a bug](#the-voters-wards). With it
fixed, the busiest voter among 500 boxes went from 262 a second to under one, and from 28% of a core to 4%. It has not
been measured again at 4,000.

## Bottlenecks

| found | done |
| --- | --- |
| Past 161 boxes, most holders are cold, and a handshake triples a miss. | Sites share warm connections: [relays](../docs/design/mesh.md#relays). |
| Each enrolment made every box decode the whole roster. | Only the change is applied. |
| Overload or a cut made boxes suspect hundreds of others, and dial them all. | Strangers are forgiven, not probed, and a box with many dials under way keeps to relays. The second has been run at up to 1,000 boxes. |
| A stadium's boxes each dialled every station around it, to send news. | News is relayed too. |
| The collector's slack stayed in use on an idle box: 41 MB. | A quiet box gives it back: 19 MB. |
| A box has no way to shed reads that it can't keep up with. | It now [queues them, and then refuses](overload.md). |
| Floor copies are drawn to the middle of town, so a cold start of the whole network seems to land on a few small sites. | **Open.** |
| After 30 s, 19% of reads still leave their site, so the p99 is a far round trip. With 200,000 objects, a site takes much longer than that to warm. | **Open.** A longer run is needed to see where it settles. |
| `plan` dealt boxes out by number. | It deals them by load. For the failed run's workload on 250 machines, the busiest would have 2,280 reads a second, and not 9,000. |
| Hearing of other sites' demand took 38% of a box's CPU, and who holds what was a third of its live heap. | Records are cached by version, and the trail has no pointers: 19%, and a ninth. |
| The collector let a busy box's heap double: 194 MB at p99. | Its slack shrinks as the heap nears 96 MiB. |
| One voter was the nearest to most of the 40 sites that follow the voters, and had more children than spare connections. | Those sites are dealt out, eight to a voter. |
| Behind a cut, a box's searches dial every box that they can think of, and it shakes hands with hundreds when the cut heals. | [Halved](#guesses-and-known-holders): guesses get 32 dials at once, and silent strangers a longer rest. Most of what is left is calls to known holders, which are never held back. |
| Small objects' floor copies are levelled only by their bytes. Of 24 boxes, one had 27 and another 119,786. | They are [levelled by number too](#memory): 21,156 to 29,275. |
| Voters dialled hundreds of boxes in turn, to tell them of each record. | Only a box's first backup parent dials it. |
| Boxes that restart, and the two sides of a cut as it heals, take twice the CPU for 20 s. | **Open.** With 20 boxes to 4 cores, that saturated a fifth of the machines. |
| 440 boxes on 8 cores lose their leader when 768 publishes begin at once, and never recover. | A publish now [outwaits a ledger that is slow but moving](#a-leader-that-is-only-slow). There may still be an election, but 4,000 publishes were then done in 33 s. |
