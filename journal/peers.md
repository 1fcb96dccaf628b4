# Making the peers hard to beat

Tidewater's main figure is a ratio to the better of nginx and Varnish. A lazy configuration would flatter it, so the job
here was to be their best operator.

All figures are single runs on one 32-core machine that was also doing other work. Runs in one table were made at the
same time unless it says otherwise. "Late" is the player's p99 lateness: over 2 ms, the lab itself says not to trust the
times. Gaps under 10% are ties. Workloads, unless stated:

    tidewater-lab generate rush|match|storm --boxes 40 --warmup 20s --duration 30s --out W
    tidewater-lab run W --system nginx|varnish [--regions] [--unpaced] --out R

Variants that have no flag were one-line edits of the templates in lab/bench/peers. Until
[the last part](#peers-that-stand-up), the origin shared its site's uplink, which is now `--origin-mbit 0`. That part
also replaces what is said here of merged misses, the cache manager and failing over.

## What sets their p99
With cold caches and a long tail, far more than 1% of reads go to the origin. So the p99 is the round trip from the far
sites (42-45 ms in this town), plus 2 ms to the shield, plus the queue on those sites' 100 Mbit/s uplinks. Only the last
can be tuned.

## A regional tier: no
| p99 ms / MB between sites | site shields only | with regional parents |
| --- | --- | --- |
| nginx, rush, unpaced (a minute apart; late under 1 ms) | 64.7 / 1,887 | 75.8 / 2,095 |
| Varnish, the same | 74.9 / 1,973 | 88.0 / 2,223 |
| nginx, rush with `--shape metro --boxes 60 --rate 1200` (late 2.4 ms) | 55.7 / 2,366 | 64.6 / 3,199 |
| the same, unpaced | 57.3 / 2,366 | 74.5 / 3,199 |

Parents were chosen greedily, at most 10 ms out of a child's way. They lower the mean a little (12.3 to 11.7 ms on the
metro), but more than 1% of reads still go all the way, and now by a longer road. A run of hours with a warm regional
cache might say otherwise; that was not tried. It stays as `--regions`.

## Pacing the origin: yes
The slowest reads were mostly small ones, waiting behind a clip in the uplink's queue. An operator who knows each site's
speed can have the origin's kernel send no faster. nginx's own `limit_rate` budgets by whole seconds, so it is no use
for this (reasoned, not tried). The lab's origin does it itself.

| p99 / worst site's p99 / finish p99, ms (minutes apart) | unpaced | paced |
| --- | --- | --- |
| nginx, rush (late under 1 ms) | 64.7 / 106 / 316 | 53.4 / 89 / 318 |
| nginx, match (late 4-8 ms) | 85.6 / 118 / 1,532 | 65.2 / 110 / 1,711 |
| Varnish, rush (late 0.6 and 3.8 ms) | 74.9 / 106 / 281 | 66.3 / 112 / 292 |
| Varnish, match (late 3-7 ms) | 99.1 / 128 / 952 | 91.8 / 139 / 931 |

This raises the bar for Tidewater by about a fifth. It is the better arrangement, so it is the default. Each answer is
paced alone, so two at once still queue. Fair queuing in each site's router would do better, but that changes the
network, for every system.

## nginx: slices matter, merging hardly does
| match (late 5 ms) | p99 | p99.9 | finish p99 | MB between sites |
| --- | --- | --- | --- | --- |
| slices; a merged miss waits as long as the fetch should take (kept) | 67.6 | 110 | 1,942 | 2,255 |
| the same with nginx's own 500 ms polling | 67.8 | 114 | 1,989 | 2,254 |
| no merging | 67.6 | 106 | 1,910 | 2,260 |
| no slices | 129.0 | 1,002 | 4,920 | 4,062 |

I expected the 500 ms poll to hurt. At 33 reads a second for each box, two misses for one object rarely overlap. The
short lock stays, for denser crowds. Slices are fetched one after another, which is why Varnish finishes large reads in
half the time.

## nginx: what an edge keeps, and the disk's limit
The edge and the shield are two servers in one process, with one cache and one key, so a box holds nothing twice.

| rush with 25 MB disks (late 2 ms) | p99 | MB between sites | fullest disk |
| --- | --- | --- | --- |
| an edge keeps an object on its 8th use (kept) | 61.8 | 2,120 | 164% |
| on its first | 65.0 | 2,304 | 211% |
| 8th use, with the cache manager left to itself | 59.2 | 2,031 | 265% |

nginx's cache manager sleeps for 10 s unless an entry is about to expire, so `max_size` is loose. A second, one-entry
cache that the lab keeps touching wakes it every second or two. With the default 169 MB disks, the fullest reached 105%.

`hash … consistent` hashes the servers' addresses, and each box sees its site-mates at different ports of the relay, so
no two boxes would agree. The plain `hash` goes by order, and also moves only a failed server's keys.

## Varnish: ranges
Varnish has no slices, and a range of a streamed object waits for all the bytes before it. The usual remedy, caching
each 206 under its range, gave 503s in the first test, with 7.1.1. So a range travels under another header and comes
back as a 200. An object that is read both whole and in ranges is then held twice, and Varnish moved 3-5% more bytes
than nginx. Ranges at arbitrary offsets would never hit; nginx is the peer for those.

## Failing over
nginx has no health checks, so a 600 ms timeout finds a paused shield. At first that timeout also applied to the next
shield, and in a cut every box refused: 118 reads failed in a cut of 4.5 s, where Varnish simply waited and failed none.
Now a timed-out read goes straight to the origin and waits as long as the client does. In a cut of 9 s none failed. The
price is a backlog of duplicate fetches after the heal: the cut site's p99 was 1,001 ms, against Varnish's worst
site's 105.

The storm's corruption makes nginx serve wrong bytes (17 reads in that run), and spread them to the edges that ask it.
That is how it is, and the lab says so.

Varnish 7.1.1 can panic when it is resumed in the middle of a fetch (`EINTR` in `v1f_read`). One of four paused boxes
did in one run. Its manager restarts it, empty.

## 150 Varnishes on one machine
`generate storm --boxes 150 --warmup 15s --duration 45s`. The first run collapsed: p50 102 ms, p99 1,748 ms and 20,599
threads, close to the kernel's 32,768. Varnish maps its log from a file, which was on a disk that other work was
flooding, and the machine was saturated too. With that file in memory, on a less busy machine: p50 4.4 ms, p99 100 ms,
at most 6,143 threads, and no failed read. Which of the two changes mattered was not separated. The whole network's
threads are now bounded.

nginx on the default rush (120 boxes, 120 s; late 11 ms): p99 78 ms, the worst site's 111, finish 226, 10.7 GB between
sites.

## Peers that stand up
Outside checks saw nginx collapse when its origin shared a 200 Mbit/s uplink, stay down after a cut among 119 boxes, and
serve wrong bytes with no corruption. Both times the lab ran out of ports and files. Each was reproduced in a network
namespace of its own, under `ulimit -n 20000`. "Before" is `8f9375f`. These are single runs on a very busy machine, and
the lab called itself a bottleneck in nearly all, so go by the counts and not the times.

### Wrong bytes: nginx's fault, set off by ours
If the connection that carries any slice but the first breaks in the body, nginx 1.22.1 logs it, treats the slice as
done, and sends the next. With the second of five slices cut short, a client got 1,725,000 of 2,100,000 bytes, wrong
from the break onward, and then silence. `TestASliceThatIsCutShortEndsTheAnswer` shows it on the old configuration every
time. Killing a shield can do this, and so can a read timeout, or a relay that drops a connection. The large runs below
did not happen to show it, so that this is what the outside check met is an inference.

No directive turns it off. But a subrequest shares its variables with the next, and a regular expression's named capture
sets one. So each slice's length is compared with its header as it is logged, and a short one makes the next slice fail.
The client resumes at another box.

### Collapse: mostly ours
One slow fetch became many. In `TestASlowOriginIsAskedOnce`, nine clients read a page and two slices from an origin that
takes a second. That took 36 fetches, and now takes 3.

| cause | whose | now |
| --- | --- | --- |
| A merged miss stopped waiting after one fetch's time, and fetched its own copy. | our configuration | It waits in five short stages and a long one. |
| After 600 ms an edge took its shield for dead, moved that shield's keys, and went to the origin itself. | ours | It asks the shield whether it is alive. Only while a health check fails in the site does a timeout count at once. |
| An answer that came after its asker had left was thrown away. | nginx's default | `proxy_ignore_client_abort` |
| A fetch that took over 5 s was made again. | nginx's default | `proxy_cache_lock_age 35s` |
| A client asks another box after each second of silence. | the workload's rule | Those tries merge at the shield. |
| Nothing bounded connections to the origin, which has one address and shares the lab's files. | the lab's | 256 fetches for each box, and 11,000 connections in all. Reaching either spoils the run. |

The first try at staged waits passed a waiter to another server in the same process. Each held up to six more sockets,
and the thin run still reached 97,000. Now a stage ends in an internal redirect. I also tried leaving paused shields to
a health check alone: reads that were already at the shield then hung for the whole pause, which the existing test
caught.

The thin run is `generate rush --boxes 40 --warmup 15s --duration 25s` with every uplink set to 200 Mbit/s, and
`--origin-mbit 0`. Its cold caches ask for more than that, so a backlog is certain whatever nginx does. This is why the
origin now has its own link by default.

| thin run, 37,090 reads | failed | p50 ms | MB between sites | most TCP sockets | the lab ran out of |
| --- | --- | --- | --- | --- | --- |
| nginx before | 11,903 | 26,437 | 2,778 | 121,447 | files; clients' connections |
| after, but still fetching again every 5 s | 2,600 | 82 | 3,346 | 80,692 | clients' connections |
| after | 9 | 3.4 | 1,450 | 23,588 | nothing |
| Varnish, which still goes to the origin after 600 ms | 23 | 741 | 3,305 | 40,987 | clients' connections |

The cut is `generate rush --boxes 119 --warmup 15s --duration 50s`, with six sites of 40 boxes cut off from 20 s to
40 s, and the origin on its own link.

| cut, 204,000 reads | failed in the cut | failed after it | p50 ms from 10 s after | most TCP sockets | the lab ran out of |
| --- | --- | --- | --- | --- | --- |
| nginx before | 2,809 | 13,202 | 9,227 | 181,573 | ports; clients' connections |
| after, but still fetching again every 5 s | 3,558 | 1 | 5.7 | 89,640 | fetches; clients' connections |

So it recovers, but a cut this large and cold still spoiled the run. It was not repeated with the last change. On real
TCP that change has a price, not measured: after a cut, a waiter is held until its fetch's own retransmission.

`generate storm --boxes 40 --warmup 15s --duration 45s` had a live p99 of 52.9 ms before. After, it had 56.9, 220 and
3,016, in runs where the links were 2, 28 and 156 ms late. Only the last had every change. Its waits came in nine
seconds when the machine stalled, and its last three phases were at 54 to 57 ms.

### A second day
`generate weekday --boxes 32 --duration 150s`, on stream links, with the origin on its own link. Disks are 21 MB. All
ran at once, 2.2 to 2.6 ms late, with the first form of the staged waits.

| | p50 ms | p99 | finish p99 | MB between sites | fullest disk | CPU s |
| --- | --- | --- | --- | --- | --- | --- |
| nginx before | 1.2 | 50.4 | 404 | 3,615 | 155% | 25.2 |
| after: slices of 512 KiB, and an edge keeps on the 8th use (kept) | 1.2 | 50.3 | 391 | 3,671 | 116% | 26.6 |
| slices of 256 KiB | 1.2 | 54.8 | 519 | 3,573 | 115% | 27.8 |
| slices of 1 MiB | 1.2 | 53.2 | 340 | 3,894 | 135% | 27.1 |
| an edge keeps on the 64th use | 3.3 | 50.1 | 381 | 3,606 | 114% | 30.8 |
| on the 1,000th | 3.4 | 49.5 | 381 | 3,603 | 133% | 31.7 |
| a shield keeps on the 2nd use, against crawlers | 1.0 | 59.8 | 424 | 4,382 | 108% | 25.9 |
| `--regions` | 1.3 | 47.8 | 349 | 5,764 | 127% | 31.3 |
| Varnish | 1.2 | 57.1 | 260 | 3,653 | | 50.6 |

The final configuration, run later and 20 ms late, gave a p99 of 48.8, 3,682 MB and 112%. So nginx is no faster on a
calm day. Only `--regions` and larger slices gained anything, and both paid in bytes. It keeps closer to `disk_mb`: the
health checks feed the cache manager a backlog, so it looks every 350 ms. Entries now expire only for want of room, and
the index grows with the disk. A connection to the origin may take 35 s to open, where 1 s would have turned one lost
SYN into a refusal.

A site's disks are all alike, so there is nothing for a weighted hash to do. The far sites with large disks are where
the origin may stand: it has every version, in the one nearest the readers. In this town another was nearer for one site
of eight, by 3 ms, so they are not used as parents. Not tried: fetching the next range ahead of a player, and tuning on
lossy links.
