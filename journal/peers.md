# Making the peers hard to beat

Tidewater's main figure is a ratio to the better of nginx and Varnish. A lazy configuration would flatter it, so the job here was to be their best operator.

All figures are single runs on one 32-core machine that was also doing other work. Runs in one table were made at the same time unless it says otherwise.
"Late" is the player's p99 lateness: over 2 ms, the lab itself says not to trust the times. Gaps under 10% are ties. Workloads, unless stated:

    tidewater-lab generate rush|match|storm --boxes 40 --warmup 20s --duration 30s --out W
    tidewater-lab run W --system nginx|varnish [--regions] [--unpaced] --out R

Variants that have no flag were one-line edits of the templates in lab/bench/peers.

## What sets their p99
With cold caches and a long tail, far more than 1% of reads go to the origin. So the p99 is the round trip from the far sites (42-45 ms in this town), plus 2 ms
to the shield, plus the queue on those sites' 100 Mbit/s uplinks. Only the last can be tuned.

## A regional tier: no
| p99 ms / MB between sites | site shields only | with regional parents |
| --- | --- | --- |
| nginx, rush, unpaced (a minute apart; late under 1 ms) | 64.7 / 1,887 | 75.8 / 2,095 |
| Varnish, the same | 74.9 / 1,973 | 88.0 / 2,223 |
| nginx, rush with `--shape metro --boxes 60 --rate 1200` (late 2.4 ms) | 55.7 / 2,366 | 64.6 / 3,199 |
| the same, unpaced | 57.3 / 2,366 | 74.5 / 3,199 |

Parents were chosen greedily, at most 10 ms out of a child's way. They lower the mean a little (12.3 to 11.7 ms on the metro), but more than 1% of reads
still go all the way, and now by a longer road. A run of hours with a warm regional cache might say otherwise; that was not tried. It stays as `--regions`.

## Pacing the origin: yes
The slowest reads were mostly small ones, waiting behind a clip in the uplink's queue. An operator who knows each site's speed can have the origin's
kernel send no faster. nginx's own `limit_rate` budgets by whole seconds, so it is no use for this (reasoned, not tried). The lab's origin does it itself.

| p99 / worst site's p99 / finish p99, ms (minutes apart) | unpaced | paced |
| --- | --- | --- |
| nginx, rush (late under 1 ms) | 64.7 / 106 / 316 | 53.4 / 89 / 318 |
| nginx, match (late 4-8 ms) | 85.6 / 118 / 1,532 | 65.2 / 110 / 1,711 |
| Varnish, rush (late 0.6 and 3.8 ms) | 74.9 / 106 / 281 | 66.3 / 112 / 292 |
| Varnish, match (late 3-7 ms) | 99.1 / 128 / 952 | 91.8 / 139 / 931 |

This raises the bar for Tidewater by about a fifth. It is the better arrangement, so it is the default. Each answer is paced alone, so two at once
still queue. Fair queuing in each site's router would do better, but that changes the network, for every system.

## nginx: slices matter, merging hardly does
| match (late 5 ms) | p99 | p99.9 | finish p99 | MB between sites |
| --- | --- | --- | --- | --- |
| slices; a merged miss waits as long as the fetch should take (kept) | 67.6 | 110 | 1,942 | 2,255 |
| the same with nginx's own 500 ms polling | 67.8 | 114 | 1,989 | 2,254 |
| no merging | 67.6 | 106 | 1,910 | 2,260 |
| no slices | 129.0 | 1,002 | 4,920 | 4,062 |

I expected the 500 ms poll to hurt. At 33 reads a second for each box, two misses for one object rarely overlap. The short lock stays, for denser crowds.
Slices are fetched one after another, which is why Varnish finishes large reads in half the time.

## nginx: what an edge keeps, and the disk's limit
The edge and the shield are two servers in one process, with one cache and one key, so a box holds nothing twice.

| rush with 25 MB disks (late 2 ms) | p99 | MB between sites | fullest disk |
| --- | --- | --- | --- |
| an edge keeps an object on its 8th use (kept) | 61.8 | 2,120 | 164% |
| on its first | 65.0 | 2,304 | 211% |
| 8th use, with the cache manager left to itself | 59.2 | 2,031 | 265% |

nginx's cache manager sleeps for 10 s unless an entry is about to expire, so `max_size` is loose. A second, one-entry cache that the lab keeps
touching wakes it every second or two. With the default 169 MB disks, the fullest reached 105%.

`hash … consistent` hashes the servers' addresses, and each box sees its site-mates at different ports of the relay, so no two boxes would agree. The plain
`hash` goes by order, and also moves only a failed server's keys.

## Varnish: ranges
Varnish has no slices, and a range of a streamed object waits for all the bytes before it. The usual remedy, caching each 206 under its range, gave 503s in the
first test, with 7.1.1. So a range travels under another header and comes back as a 200. An object that is read both whole and in ranges is then
held twice, and Varnish moved 3-5% more bytes than nginx. Ranges at arbitrary offsets would never hit; nginx is the peer for those.

## Failing over
nginx has no health checks, so a 600 ms timeout finds a paused shield. At first that timeout also applied to the next shield, and in a cut every box
refused: 118 reads failed in a cut of 4.5 s, where Varnish simply waited and failed none. Now a timed-out read goes straight to the origin and waits as long as the
client does. In a cut of 9 s none failed. The price is a backlog of duplicate fetches after the heal: the cut site's p99 was 1,001 ms, against Varnish's worst site's 105.

The storm's corruption makes nginx serve wrong bytes (17 reads in that run), and spread them to the edges that ask it. That is how it is, and the lab says so.

Varnish 7.1.1 can panic when it is resumed in the middle of a fetch (`EINTR` in `v1f_read`). One of four paused boxes did in one run. Its manager restarts it, empty.

## 150 Varnishes on one machine
`generate storm --boxes 150 --warmup 15s --duration 45s`. The first run collapsed: p50 102 ms, p99 1,748 ms and 20,599 threads, close to the kernel's 32,768.
Varnish maps its log from a file, which was on a disk that other work was flooding, and the machine was saturated too. With that file in memory, on a less busy machine:
p50 4.4 ms, p99 100 ms, at most 6,143 threads, and no failed read. Which of the two changes mattered was not separated. The whole network's threads are now bounded.

nginx on the default rush (120 boxes, 120 s; late 11 ms): p99 78 ms, the worst site's 111, finish 226, 10.7 GB between sites.
