# The stall inside a site

In the run of 400 boxes at `1d4db6b`, 56% of the slowest reads never left their site, and the lab's player and links were 4 to 6 ms late at p99.

## Making it happen on one machine

A small `target` doesn't show it: with 16 boxes, 96% of reads are hits. So I took one station of eight boxes out of the workload
for 400, with its own reads and every publish, and put the floor on three more boxes. That had the large run's mix (43% box, 55% site, 1.4% remote),
its median of 3.1 ms, and most of its tail inside the site. Boxes had one thread each, half a core, and disks on ext4.

## What the traces showed

1. **A box with one thread stops whenever that is busy, or in a system call.** Go takes a thread back from a call only when its monitor
   next looks, which in a quiet process is every 10 ms. In 40 s of execution traces, the spells of over 5 ms were the audit of floors (up to 102 ms),
   the collector (73), writing demand copies (48), a read from the disk (40), the ledger's syncs (31) and `/metrics` (12). No read waited for a lock.
   Standing orders had every box sync its log over 30 times a second. That was newer than the large run, and has been mended apart from this.
2. **A train more than doubles a station's reads for three seconds,** and all its boxes are on one machine. In a run whose cores were often full, a small read from
   a site-mate had a p99 of 12 ms between trains, and 56 with one. The mean load says nothing of that.
3. **The lab asked every box for its metrics at once,** each 5 s. Slow hits came in clusters at those moments.
4. **The host.** In one timed run of six, the virtual machine's cores waited for real ones for 10% of the time, against under 1% in the other two of that build.
   That run alone looked like the large one: the player was 2.3 ms late, and 40 to 59% of the tail was inside the site, with any number of threads.

## What each change gains

The station had four cores of a machine that ran nothing else. Each row has three runs, old and new lab alternately, and that run is left out of the old lab's. These are p99s in ms.

| lab | threads | a small hit | a small read from a site-mate | player late | links late | boxes' cores |
| --- | --: | --: | --: | --: | --: | --: |
| old | 1 | 3.6–5.2 | 13.0–18.2 | 0.5–0.6 | 0.6–0.7 | 1.03 |
| old | 2 | 3.1–3.6 | 12.1–15.2 | 0.6–0.7 | 0.6–0.7 | 1.18 |
| old | 3 | 3.4–3.5 | 11.4–12.0 | 0.6 | 0.7 | 1.24 |
| new | 1 | 2.6–4.3 | 11.5–13.8 | 0.5–0.6 | 0.5–0.7 | 1.03 |
| new | 2 | 2.0–2.8 | 9.9–11.1 | 0.5–0.6 | 0.6–0.7 | 1.19 |
| new, `--real-time` | 1 | 3.8–5.3 | 13.5–18.0 | 0.2–0.3 | 0.1–0.2 | 1.06 |
| new, `--real-time` | 2 | 2.0–3.1 | 9.5–13.7 | 0.2–0.3 | 0.1–0.2 | 1.17 |
| old, in the run with a busy host | 1 | 9.2–10.2 | 28.3–28.9 | 2.3–2.4 | 1.6 | 1.20 |

- **Two threads** cost 15% more CPU. A large run now uses them, and a box with one core has them by default. One thread had been the lab's economy: a real box with two cores has three.
- **The new lab** asks for metrics over 1.5 s, and audits on threads that push ahead of none. Its relay's loop is no longer locked to a thread, and its
  clocks are no longer mapped from a file on the disk. Those two came of reading the code, and no trace caught either. None of the four was timed alone.
- **`--real-time`** makes the lab punctual, and no read faster: the boxes wait in its place. It is for large runs, so that lateness there is the host's alone.
- **The lab is hardly cheaper:** 0.49 to 0.53 of a core, from 0.53 to 0.55. The audit of disk use takes half of what it did. The rest is mostly the kernel's sending and waking.

Not built: scrubbing by direct reads. A scrub does drop a file from the page cache, and such reads waited up to 1.7 s behind other programs' flushes, but only a reader of that very file waits with it.

## A whole site's restart

Its reads count as live from the instant that it is started. A twentieth of the network must therefore serve within about a second, or that 5 s misses any limit on its p99.
The station took 1.45 s, on four cores that it filled, and 3.6 s when it had 24,000 entries to replay since the last checkpoint.
Two parts grow with the cache. Sizing 15,000 demand copies now takes 48 ms, from 207. And a placement table is saved each minute while it is
young, since a start looks up in the catalogue every copy that the table lacks, and it was first saved after ten minutes.
Together they took 45% off the CPU that the boxes spend before they run, and nothing off the wait (one run each). Catching up, and the lab's own refused reads, still fill the cores.

## What 400 boxes then showed

One machine left open how much of the tail is the hosts'. A run of `b0e45eb6` on 25 machines, which failed, says that **a site's tail follows its machine's spare CPU.**
These are the calm phase's p99s, in ms.

| machines | busy, with what was stolen | a small read from a site-mate | all reads |
| --- | --: | --: | --: |
| the five least busy, of those that lost under 12% | 30–48% | 9–26 | 23–36 |
| the five busiest | 66–71% | 37–538 | 39–268 |

- Hosts stole 6.8% on the mean. One took 24 to 57% of its machine for 24 s. All three sites there stalled together, and one refused reads for long
  enough to break `visible`. They were well again 6 s after the theft fell under 10%. Meanwhile the lab's clients, trying other boxes, took up to 1.9 cores.
- **Spare CPU alone would not reach 25 ms.** On one machine, 4,089 of 8,033 waits over 25 ms left their sites, and four fifths of those were over 64 KiB.
- Restarted boxes were ready in 3 to 6 s, and the wiped one in 10, on cores that were 75 to 87% busy at first.

Two more changes followed. Each has single runs of the station, on a shared machine.

| change | before | after |
| --- | --: | --: |
| The player waits on a timerfd, and doesn't announce its sockets' calls to the scheduler: its context switches a second | 5,300 | 3,500 |
| The relay has half the processes, which wake at most every 400 µs: its cores | 0.27 | 0.17 |

The first saved little CPU here. The second added 0.9 ms to the median read from a site-mate, so the gap is 300 µs, and it is counted in the links' lateness.
With the station on only two cores, one thread and two were level (a p99 of 88 to 122 ms, against 83 to 131, in three runs each), so two stay.

## What is still open

- Is there now enough spare CPU for a train, or for a host's theft? Only another large run can say.
- What does a hop cost in a site that is split between machines? A quarter of the 400 boxes are in one.
- What do relays and thin uplinks add to a far miss? The station had neither.
