# The target, again

[The last run of 4,000 boxes](four-thousand.md) collapsed at a publisher. Since then custody, the catalogue's store, the front door and placement have all been redesigned.

## What one machine leaves open

Thirty-two cores carry 64 boxes at the target's rate, which is eight sites. [The stall inside a site](the-stall-in-a-site.md) was found there, and
`lab/scale` runs 4,000 boxes at an eightieth of the reads, with CPU at fixed prices. Neither can answer these:

1. **Is the calm p99 under 25 ms once most far boxes are cold?** Above 145 boxes a box is no longer connected to every other, and far misses are relayed. About one read in a hundred is a far
   miss, so those set the p99. The smallest network with cold peers, a ledger tree of two levels (45 sites) and the real rate is about 400 boxes: 25 machines of eight cores.
2. **Do kills, restarts and a heal stay inside their limits when they cost real CPU?** The same 400 answer that.
3. **Does one box take 29 publishes a second when 500 sites order and fetch what it publishes, and does anything else grow?** Last time 400 passed and 4,000 failed, so only 4,000 can say.
   That run is made only if the 400 pass.

## The first 400 failed

`b0e45eb6` had passed `lab/scale` at 4,000. On 25 machines it was worse than the build of the last large run in nearly everything but staleness.

| 400 boxes, one run each | `1d4db6b` | `b0e45eb6` |
| --- | --: | --: |
| promises broken | none | `visible`, at one site |
| calm p99, ms | 43 | 55 |
| p99 in the flash crowd | 51 | 121 |
| far reads at the peak | 2.6% | 7.5% |
| stale reads | 135,068 | 43,471 |
| publishes' p99, ms | 320 | 2,722 |
| boxes' CPU, s | 13,959 | 25,368 |
| the lab's own CPU, s | 11,032 | 14,991 |
| the largest box, MB | 131 | 283 |

The hosts were busier too: they took 6.8% of the machines' time, and 24 to 57% of one machine's for 24 s. Its three sites fell 9,000 reads behind, and one refused 732.
That was the broken promise. But the boxes had left no room for it, and three causes were the product's:

- **The first fill fetched nearly at random** once a link limited it, and went on through every burst of reads: [first-fill](first-fill.md).
- **A box sent more bookings than chunks,** and chose a source again and again for transfers that were held: [quiet-box](quiet-box.md).
- **The busiest publisher had no room for kept copies,** so each publish waited for another keeper to fetch it: [work-that-grows](work-that-grows.md).

The second run asks whether those mends answer questions 1 and 2, on the same workload, seed and number of machines.

## The second 400 broke no promise

At `68fb47c8` the failed reads, the probes and the publishes were inside their limits, and the waits were not: 39 ms when calm, 369 at the restart and 516 at the heal.
So questions 1 and 2 have their answer, which is no, and 4,000 boxes won't reach 25 ms either. Question 3 is still open, and is the one on which the last whole run failed.
The simulation found five things that grow only beyond 400 boxes, and it can't see what costs only CPU. So the whole target is run once, with this build.

Both reports are in [runs](runs). The two runs of 400 cost 44 and 42 core-hours.

## The 4,000 collapsed

The machines took under four minutes to start. All boxes joined in 67 s, and the preload took three minutes. One machine's lab then quit, because it was 1 s late for the
agreed start, so 18 boxes were dead throughout. The busiest publisher had 223 publishes open at 18 s. I watched until 70 s, which was 40 s too long, took every box's
log and metrics and the trusted boxes' profiles, and stopped at about two minutes. It cost 380 core-hours. No answer was judged.

### Why the publisher failed first

**The lab gave it 18.4 Mbit/s.** It divides a split site's uplink among machines by their boxes, and stadium1-0 was its machine's only one of 136.
The timeline has it sending over 18 Mbit/s in 80 of the 83 seconds from 2 s on. Its whole site never sent more than 820 of its 2,500.
Among 400 boxes its machine had 132, and the box alone sent 57 through the warmup. Its publishes were 6.7 Mbit/s before any copy.

The median acknowledged publish took 0.3 s at first, 0.9 s at 3 s, 3.5 s at 5 s and 13 s at 7 s. None due after 26 s was acknowledged.
Through the first 7 s its machine was under 40% busy, the host took at most 12%, and the relay's p99 lateness was under 2.5 ms. So CPU did not start it.
From 10 to 55 s, 10 to 21 other machines' shares were full too, inwards. The previous run of 4,000 divided uplinks likewise, so this probably explains its late holders.

**The product then made it worse.** A real uplink can be that thin, and this box did not degrade gently:

- Its link stayed full while it acknowledged nothing. At about 90 s, over 100 publishes were sending and 1,440 waited at the door.
- It led the ledger until 25 s, and was elected again at 75 s, with its link still full.
- It called far boxes slow from 13 s, probably for its own queue.

The record doesn't show how orders, readers and floor copies shared the link, or what the boxes dead from the start cost.
Nor does it show that a whole uplink would have been enough: that question is still open.

### Why everything else followed

**Shown.** By 40 s a tenth of one machine's reads were for unpublished names. Each such 404 needs the voters' confirmation. At one station its median wait rose from 264 ms at 26 s to 422 at 46 s. Other publishers were healthy until 54 s, then took seconds, and from 63 s all failed. The leader stepped down at 66 s, so that was a consequence.

The voters' machines were nearly full: 75 to 91% busy just before, with up to 22% stolen. Four were 92 to 96% busy by 70 s. At 87 s those four voters got 0.3 to 0.5 of a core each. Only stadium1-0's uplink was full.

Then the five voters had 40, 290, 535, 874 and 1,655 challenges open, and 839 of one's queued for its signing lock. stadium4-0 held 108 polls, though a box should have 25 children. The deposed leader had 1,005 connections arriving, and Raft's loop waited behind them for the mesh's lock. Yet answering polls took at most 7% of a voter's CPU, and TLS handshakes 2 to 15%.

**Inferred.** A box sends up to 20 rounds of confirmation a second, however many are unanswered. After 400 ms it sends each to a backup parent too. In a stadium, half of those go to the first box, and three such boxes were voters. So passing 400 ms multiplied their work when they had no CPU to spare. Unconfirmed 404s are held and ask again, which keeps every box at its highest rate. They would explain the reads held everywhere: the median machine gained 200 a second, about an eighth of its reads.

**Not known.** Nothing was profiled at 54 s, and the record of single reads ends at 51 s.
