# What a lightly loaded box costs

**Problem.** The target's boxes get about 100 reads a second each, and sixteen share eight cores, so their CPU sets the p99. The aim was half of 1134512f's.

**Result.** That is met for hits over HTTP/2. **It is missed on the target's mix, where a box took a fifth more than 1134512f,** for under half of its p99.

| µs of CPU for a read, in three runs side by side | 1134512f | 27424a4b | nginx 1.31 |
| --- | --- | --- | --- |
| hits over HTTP/2, on 100 connections and 300 objects; a busy machine | 942, 1,100, 858 | 443, 494, 401 | 286, 323, 249 |
| the target's mix, one thread; a quiet machine | 667, 607, 615 | **791, 760, 749** | |
| the same, four threads | 816, 751, 769 | **987, 932, 960** | |
| that mix's p99 wait, ms | 33 to 34 | 14 to 17 | |

The mix is two sites of five boxes out of `generate target --boxes 100 --rate 10000 --objects 12000 --shrink 3`, with all of its 50 publishes a second.
Five boxes with huge disks stand for the rest. It is timed from 25 to 49 s after a cold start, so the first fill is in it. Over two reads in five are site hits.

## Each change

The last three came after those runs, and after a run of 400 real boxes, which took 16% of a core each where an earlier build took 8.6.

| change | gain alone | price |
| --- | --- | --- |
| A poll of the ledger names the series that are ordered. Any order had made a box take every entry by itself | 859, 808, 816 µs to 791, 760, 749 | Stale reads rose from 0.05% to 0.11%. 1134512f had 1.6% |
| A lone HTTP/2 read's turn lasts 25 ms, and connections rest at the same moments | with some trimming of the hit, 562, 629, 489 to 443, 494, 401 | A request may wait 25 ms behind a read that is stuck on the disk |
| Orders are renewed together, and steps are learnt in longer batches while none is of use | not measured alone | |
| Timer slack, which each thread sets for itself, so it needs no privilege | at two threads, 4% of CPU and 10% of switches for 0.25 ms; 7% and 19% for 1 ms. It is 0.5 | A blocked call keeps its processor up to a millisecond longer |
| A held job's source is chosen once in 100 ms, not at each event | not timed; it was about 4% of a real box's profile | |
| Bookings are sent from 2 ms for each box in the site, not 0.5. They were 95 of a real box's 352 messages a second | one run each, on uplinks of 120 and 150 Mbit/s: 902 to 850 µs, with no worse a p99 | The p99 finish went from 167 to 247 ms |
| *Not kept:* all of the heap in use moved onto huge pages | about 5%, in one run | 11 MB more |

## Why not half

A read on that mix wakes its box seven times with one thread, and thirteen with four, since Go wakes an idle thread at each hand-over between goroutines.
Each wake-up finds cold caches: a hit's code takes over ten times as long as it does flat out. nginx's one wake-up for a hit costs 250 to 320 µs here,
and half of 1134512f is 310. So the aim leaves nothing for site hits, the ledger or placement. The profile is flat:

| share of a box, with one thread | % |
| --- | --: |
| riders' reads | 28 |
| sending and receiving between boxes, and what arrivals set off | 23 |
| following the ledger, and passing it on | 13 |
| Go's scheduler and monitor thread | 12 |
| standing orders | 6 |
| placement, and writing its copies | 7 |
| finding chunks for other boxes | 4 |

What is left is fewer messages, and fewer hand-overs. Writing on the sender's goroutine, and serving a chunk on the reader's, should each save about 4% at two threads,
by the cost of the wake-ups in a profile. Neither was built: both could block where a hostile box or a sick disk must not be able to.
