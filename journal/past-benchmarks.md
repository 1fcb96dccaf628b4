# Past benchmarks

*But for [the last part](#builds-with-riders-on-http2), these runs are of builds before data format 4, with riders on plain HTTP/1.1. `67d0fef` and `0cacfad` are not in the
repository's history. [The benchmarks](../docs/BENCHMARKS.md) have the present figures.*

Tidewater against tuned hierarchies of real nginx and Varnish caches, in [the lab](../docs/reference/lab.md), on the same links
and disks, with every byte checked. The [peers](../docs/reference/comparing.md)' origin has a link of its own.

| | p99 wait, over the better peer's | bytes between sites | CPU, over nginx's |
| --- | --- | --- | --- |
| [a harder second day](#harder-days), nine of them at 64 boxes | 0.20 to 0.41 | 0.94 to 1.05 of nginx's, 1.16 to 1.28 of Varnish's | 2.1 to 2.3 |
| [a gentler one](#warm-days), on an earlier build | 0.12 to 0.18, and 0.23 to 0.36 with small disks and bad links | 0.98 to 1.08 | 2.4 to 2.9 |
| [its first minutes](#a-cold-start) | 0.43 to 0.58 | 1.22 to 1.26 | 2.3 to 4.4 |

On [hard links](#hard-links), cold reads are mostly faster than nginx's. Times are in ms, and † marks a run that the lab
called spoiled, because its own links ran late. [Earlier runs](replaced/earlier-benchmarks.md) are in the journal.

## Harder days

These days have [more viewers on trains, maps read by the tile, and more seeks](../lab/workloads/README.md#two-days),
and nginx fetches the next range. Build `67d0fef` played three kinds of day at 64 boxes on packet links, each on three
seeds that no rule was tuned on. It alternated with `eae78ba`, on 20 cores of a quiet machine of 32, while nginx or
Varnish played the same day on the other 12. **The days are a quarter of the default length,** and each system played each once.

    tidewater-lab generate weekday --seed 401 --duration 150s --out weekday
    tidewater-lab run weekday --links packets --system tidewater --out runs/tidewater     # and nginx, varnish
    tidewater-lab report runs

Tidewater's figure over another's. "Peer" is whichever of the two did better on that figure.

| day | p99: peer | `eae78ba` | worst site: peer | finish p99: peer | nginx | `eae78ba` | bytes: nginx | Varnish | CPU: nginx |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| weekday 401 | 0.22 | 0.80 | 0.07 | 1.12 | 0.60 | 1.39 | 1.05 | 1.25 | 2.07 |
| weekday 402 | 0.20 | 0.78 | 0.15 | 1.00 | 0.57 | 1.02 | 1.00 | 1.16 | 2.06 |
| weekday 403 | 0.41 | 0.83 | 0.55 | 1.11 | 0.74 | 0.91 | 1.04 | 1.28 | 2.13 |
| matchday 401 | 0.24 | 0.80 | 0.54 | 1.26 | 0.93 | 1.19 | 1.05 | 1.23 | 2.16 |
| matchday 402 | 0.22 | 0.82 | 0.16 | 1.16 | 0.75 | 0.95 | 1.03 | 1.22 | 2.14 |
| matchday 403 | 0.34 | 0.80 | 0.53 | 1.57 | 0.68 | 1.01 | 1.00 | 1.26 | 2.06 |
| patchwork 401 | 0.26 | 0.78 | 0.09 | 1.99 | 0.71 | 1.12 | 0.98 | 1.20 | 2.12 |
| patchwork 402† | 0.26 | 0.93 | 0.22 | 0.77 | 0.72 | 1.05 | 1.00 | 1.24 | 2.29 |
| patchwork 403 | 0.34 | 0.88 | 0.25 | 3.49 | 1.58 | 1.39 | 0.94 | 1.19 | 2.21 |
| geometric mean | 0.27 | 0.82 | 0.22 | 1.35 | 0.77 | 1.10 | 1.01 | 1.23 | 2.14 |
| the aim | 0.3 | 0.7 | 0.7 | 1.0 | 1.0 | | 1.1 | 1.1 | 1.6 |

Tidewater failed no read and broke no promise. At most 0.12% of its reads were stale.

- **The p99 met its aim against the peers on six days of nine,** and missed on all three of seed 403. It **missed** 0.7 of
  `eae78ba`'s on every day. Over 1% of reads still leave their site, so the p99 lies on the cliff in the plots.
- **The finish missed.** It beat nginx's on eight days, but Varnish's on only one. It is a tenth slower than `eae78ba`'s.
- **Bytes are level with nginx's, and miss against Varnish,** which fetches nothing ahead and had the better p99 on eight days.
- **CPU missed.** The worst site met its aim on every day.

![Every percentile of the waits on three weekdays](waits-weekday.svg)
![Every percentile of the waits on three match days](waits-matchday.svg)
![Every percentile of the waits on three patchwork days](waits-patchwork.svg)

The plots are of weekday, matchday and patchwork, with a line for each run.

| day | system | mean | p99 | left the site, % | box hits, % | worst site | finish p99 | MB between sites | CPU s |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| weekday 401 | **Tidewater** | 2.09 | 14.8 | 1.19 | 79 | 232 | 3,624 | 5,831 | 174 |
| | `eae78ba` | 2.49 | 18.4 | 1.43 | 70 | 242 | 2,602 | 5,636 | 190 |
| | nginx | 12.3 | 66.9 | 6.66 | 61 | 4,215 | 6,023 | 5,578 | 84 |
| | Varnish, which failed 3 reads | 15.1 | 112.2 | 9.38 | 65 | 3,288 | 3,223 | 4,658 | 139 |
| weekday 402 | **Tidewater** | 2.21 | 16.2 | 1.13 | 74 | 118 | 1,100 | 6,980 | 196 |
| | `eae78ba` | 2.58 | 20.9 | 1.34 | 64 | 121 | 1,076 | 6,869 | 202 |
| | nginx | 9.12 | 88.1 | 7.28 | 55 | 1,213 | 1,915 | 6,952 | 95 |
| | Varnish | 9.03 | 80.2 | 10.51 | 58 | 767 | 1,096 | 6,031 | 156 |
| weekday 403 | **Tidewater** | 2.22 | 23.6 | 1.25 | 75 | 64 | 574 | 5,916 | 196 |
| | `eae78ba` | 2.61 | 28.3 | 1.41 | 65 | 53 | 633 | 5,729 | 203 |
| | nginx | 5.60 | 72.9 | 5.61 | 58 | 211 | 771 | 5,670 | 92 |
| | Varnish | 5.83 | 57.6 | 7.75 | 62 | 116 | 516 | 4,614 | 150 |
| matchday 401 | **Tidewater** | 1.73 | 12.1 | 1.05 | 79 | 50 | 321 | 5,358 | 162 |
| | `eae78ba` | 2.07 | 15.1 | 1.29 | 70 | 46 | 270 | 5,111 | 168 |
| | nginx | 4.63 | 53.8 | 6.25 | 58 | 126 | 344 | 5,117 | 75 |
| | Varnish | 5.28 | 51.1 | 8.75 | 61 | 93 | 255 | 4,354 | 130 |
| matchday 402 | **Tidewater** | 2.06 | 16.3 | 1.18 | 76 | 91 | 875 | 6,458 | 184 |
| | `eae78ba` | 2.61 | 19.9 | 1.30 | 68 | 108 | 921 | 6,319 | 215 |
| | nginx | 7.62 | 83.3 | 7.18 | 55 | 783 | 1,170 | 6,283 | 86 |
| | Varnish | 8.10 | 74.9 | 10.00 | 58 | 556 | 756 | 5,314 | 171 |
| matchday 403 | **Tidewater** | 2.13 | 18.1 | 1.06 | 73 | 53 | 361 | 5,545 | 177 |
| | `eae78ba` | 2.61 | 22.6 | 1.29 | 62 | 41 | 359 | 5,433 | 190 |
| | nginx | 5.28 | 60.3 | 5.87 | 56 | 151 | 531 | 5,545 | 86 |
| | Varnish | 5.51 | 52.5 | 8.10 | 60 | 99 | 230 | 4,403 | 140 |
| patchwork 401 | **Tidewater** | 2.46 | 24.5 | 2.37 | 66 | 124 | 2,661 | 6,623 | 170 |
| | `eae78ba` | 3.08 | 31.5 | 3.25 | 54 | 128 | 2,368 | 6,529 | 189 |
| | nginx | 12.3 | 104.3 | 13.19 | 50 | 2,855 | 3,755 | 6,728 | 80 |
| | Varnish, which failed 13 reads | 11.3 | 93.0 | 15.83 | 52 | 1,357 | 1,335 | 5,508 | 136 |
| patchwork 402 | **Tidewater**† | 3.08 | 23.3 | 2.52 | 71 | 83 | 493 | 5,522 | 218 |
| | `eae78ba` | 3.19 | 25.1 | 3.82 | 59 | 75 | 472 | 5,397 | 219 |
| | nginx | 9.33 | 91.1 | 12.18 | 57 | 382 | 686 | 5,505 | 95 |
| | Varnish† | 10.7 | 88.3 | 14.29 | 61 | 429 | 640 | 4,441 | 162 |
| patchwork 403 | **Tidewater** | 2.80 | 37.0 | 2.73 | 70 | 172 | 3,959 | 5,399 | 190 |
| | `eae78ba` | 3.37 | 42.1 | 3.83 | 59 | 190 | 2,854 | 5,332 | 201 |
| | nginx | 12.5 | 145.7 | 11.24 | 59 | 2,126 | 2,504 | 5,738 | 86 |
| | Varnish, which failed 5 reads | 10.8 | 109.4 | 12.94 | 63 | 683 | 1,134 | 4,527 | 141 |

Weekday 401 was also played by `0cacfad`, before the last change to placement: a p99 of 14.5 ms, a finish of 3,444 and
5,875 MB, beside an nginx with 65.5, 5,953 and 5,577. [The journal](full-disks-and-finishes.md) has the causes,
and what was tried.

**The hard links** were played by `67d0fef` on seeds 51 and 52, beside nginx. No read failed, and all 30 waits and 9 of
the 10 finishes met [the target](#hard-links). The **miss** was the finish with jitter and stock TCP: 8.8 s to nginx's
6.1. `c7788ee` missed the same cell once, and its cause is not known.

## Warm days

These are the gentler days that `generate` made at `eae78ba`, against an nginx that fetched nothing ahead.

Build `169fa7e`, on [scale models of two days](../lab/workloads/README.md#two-days), over real TCP. No rule was tuned on
these seeds. Each run had four to seven cores of a machine of 32 AMD EPYC cores, and its disks in memory.

    tidewater-lab generate weekday --seed 201 --boxes 32 --out weekday
    tidewater-lab run weekday --links packets --system tidewater --out OUT     # or nginx, varnish

Each row is one run. The runs did not strictly alternate: nginx ran beside Tidewater on seed 201 and Varnish on 202, and
the peers' other runs were an hour earlier, on a machine of the same kind. Varnish has not played seed 203.

| workload | system | p99 | ratio | worst site | finish p99 | MB between sites | in the warmup | CPU s |
| --- | --- | --: | --: | --: | --: | --: | --: | --: |
| weekday 201 | **Tidewater** | 9.9 | **0.15** | 24.1 | 365 | 9,228 | 10,607 | 326 |
| | nginx | 65.1 | | 112 | 689 | 9,205 | 9,408 | 136 |
| | Varnish† | 66.3 | | 119 | 663 | 9,121 | 9,306 | 244 |
| weekday 202 | **Tidewater** | 8.3 | **0.12** | 28.7 | 260 | 8,761 | 8,925 | 340 |
| | nginx | 67.2 | | 105 | 435 | 8,129 | 7,874 | 125 |
| | Varnish | 69.4 | | 99.5 | 318 | 7,924 | 7,621 | 227 |
| weekday 203 | **Tidewater** | 10.4 | **0.16** | 28.1 | 213 | 10,751 | 12,261 | 371 |
| | nginx | 63.9 | | 91.1 | 423 | 10,930 | 11,505 | 152 |
| matchday 201 | **Tidewater** | 11.3 | **0.16** | 41.9 | 991 | 10,191 | 9,915 | 341 |
| | nginx | 70.4 | | 335 | 1,714 | 9,963 | 8,926 | 141 |
| | Varnish† | 76.7 | | 480 | 1,644 | 9,844 | 8,839 | 258 |
| matchday 202 | **Tidewater** | 8.6 | **0.13** | 14.6 | 362 | 8,649 | 8,279 | 352 |
| | nginx | 68.3 | | 105 | 561 | 8,088 | 7,379 | 121 |
| | Varnish | 71.5 | | 96.5 | 494 | 8,124 | 7,340 | 235 |
| matchday 203 | **Tidewater** | 11.7 | **0.18** | 15.6 | 273 | 11,213 | 11,069 | 390 |
| | nginx | 64.6 | | 93.5 | 499 | 10,973 | 10,277 | 151 |
| patchwork 201 | **Tidewater** | 38.5 | **0.36** | 146 | 11,959 | 11,997 | 11,692 | 367 |
| | nginx | 110 | | 2,613 | 7,704 | 12,031 | 11,389 | 153 |
| | Varnish, which failed 171 reads | 107 | | 3,582 | 2,362 | 11,690 | 10,956 | 261 |
| patchwork 202 | **Tidewater** | 20.7 | **0.26** | 88.4 | 722 | 11,219 | 11,939 | 387 |
| | nginx | 78.4 | | 308 | 1,065 | 11,056 | 11,206 | 138 |
| | Varnish | 82.8 | | 300 | 887 | 10,755 | 10,876 | 239 |
| patchwork 203 | **Tidewater** | 16.0 | **0.23** | 85.5 | 568 | 11,139 | 10,492 | 400 |
| | nginx | 70.8 | | 293 | 727 | 10,635 | 9,634 | 140 |

Tidewater failed no read and broke no promise, and at most 0.06% of its reads were stale.

- **The aim** was a p99 of at most 0.3 of the peer's, and no slower finish. **Patchwork 201 missed both.** In it an
  uplink of 100 Mbit/s is all but full for every system, and a box holds large reads back there for the sake of starts.
  No run reached the hoped-for 0.1.
- **The slowest hundredth** were mostly bytes that the site had dropped, its first reads of something, and queues.
- **Each run's fullest uplink,** in its busiest 10 s, carried 53 to 81% of its cap on weekday, 67 to 98% on matchday and
  59 to 94% on patchwork. On seed 201 nginx's carried 78, 99 and 100%.
- **A planner that knows each phase's reads** is reckoned at 8.1, 4.1 and 10.1 ms on weekday. On the others it is worse
  than Tidewater (26 to 43 ms), so there it is no bound.
- **Swinging demand** (`weekday-swing`, seed 201, once): a p99 of 10.5 ms to nginx's 66.3. Bytes in its phases were
  0.99, 1.05, **1.11**, 1.06 and 1.03 times nginx's, against a limit of 1.1.
- **A flash crowd** (`weekday-flash`, once): the slowest site had the 50 MB clip in 5.1 s, and with nginx in 12.9. Other
  reads' p99 went from 8.3 to 11.0 ms. Other traffic blurs the count of copies on an uplink here (1.86 at the median
  site, and 1.82 for nginx), so the limit of 1.2 is not shown.

### At 64 boxes, on earlier builds

The default size needs a machine to itself, so each row is one run, on packet links, and no row is of the final build.
`017a7ca` and `1b64a4b` have the new placement, but not its
[last changes](second-day.md#what-real-processes-changed).

| workload | system | p99 | worst site | finish p99 | MB between sites | in the warmup | CPU s |
| --- | --- | --: | --: | --: | --: | --: | --: |
| weekday 101 | `017a7ca` | 10.1 | 27.4 | 257 | 17,833 | 18,844 | 743 |
| | `5201550`† | 54.6 | 163 | 3,758 | 27,409 | 25,490 | 1,319 |
| | nginx | 60.8 | 102 | 434 | 16,933 | 17,394 | 293 |
| | Varnish | 63.3 | 90 | 315 | 17,868 | 17,686 | 546 |
| matchday 102 | `1b64a4b` | 8.9 | 31.6 | 324 | 21,320 | 21,181 | 706 |
| | nginx | 58.9 | 140 | 487 | 20,219 | 19,759 | 305 |
| | Varnish | 60.8 | 198 | 382 | 20,383 | 19,675 | 545 |

### The figure to beat

`5201550` is the build from before placement was made for a second day. It has no lead on one. Besides the row above, it
played two of the 32-box workloads on seed 201, on eight cores of a busy machine. The links were late in all three of
its runs (by 2.05, 2.4 and 3.2 ms at p99, against a limit of 2), which is little beside these waits. It was not run on
matchday.

| workload | p99 | worst site | finish p99 | MB between sites | reads that left the site |
| --- | --: | --: | --: | --: | --: |
| weekday† | 74.0 | 186 | 10,884 | 17,614 | 60% |
| patchwork† | 151 | 335 | 44,568 | 18,798 | 63% |

## A cold start

Build `67d0fef` on 100 boxes, from empty caches, on stream links: `generate rush --seed 1901 --boxes 100`, and so on.
**Each is one run, against nginx alone,** which played at the same time on other cores. Cells are Tidewater / nginx.

| workload | mean | p99 | ratio | left the site, % | worst site | finish p99 | MB between sites | CPU s |
| --- | --- | --- | --: | --- | --- | --- | --- | --- |
| rush 1901 | 3.68 / 8.36 | 30.7 / 64.4† | 0.48 | 7.7 / 18.3 | 48 / 79 | 141 / 185 | 5,218 / 4,229 | 322 / 138 |
| match 1902 | 3.46 / 6.93 | 30.4 / 52.7 | 0.58 | 6.1 / 17.1 | 56 / 92 | 192 / 227 | 5,653 / 4,569 | 291 / 105 |
| swing 1903 | 3.42 / 7.02 | 28.4 / 56.0 | 0.51 | 7.4 / 18.3 | 63 / 95 | 114 / 149 | 4,751 / 3,824 | 274 / 98 |
| ebb 1904 | 4.16 / 9.85 | 31.2 / 72.3 | 0.43 | 9.7 / 23.8 | 59 / 86 | 162 / 186 | 1,503 / 1,231 | 148 / 34 |
| storm 1905 | 3.48 / 10.7 | 33.8 / 78.1 | 0.43 | 5.9 / 17.6 | 55 / 89 | 199 / 222 | 4,993 / 3,954 | 282 / 96 |

![Every percentile of the waits in those five cold starts](waits-cold.svg)

Tidewater failed no read and broke no promise. In the storm nginx served 7 wrong answers. The geometric mean is 0.48,
which **misses** the aim of 0.4. Each is under 0.6, on 1.22 to 1.26 times the bytes. An earlier build had 0.58, but
**that is no sign of a gain:** these are other towns, where nginx's p99 is higher, and the model shows no change.
[The journal](second-day.md#a-cold-network-is-on-a-plateau) has the causes, and what was tried.

## Hard links

Cold reads over real TCP from 40 ms away. [links.md](../docs/reference/links.md#hard-links) describes the workload and the
columns. Tidewater is `91b7bb6` with the change in `aab7732`. Each row takes together the reads of three runs, on seeds
21 to 23, with four cores to a run. Tidewater's and nginx's runs alternated, and those of `5201550`, from before the
read path was rebuilt, followed. Waits are p50 and p99 in ms.

    tidewater-lab hard-links --system tidewater --tcp stock --seed 21 --out stock/tidewater-21
    tidewater-lab hard-links --system nginx --tcp stock --seed 21 --out stock/nginx-21
    tidewater-lab hard-links table stock/*

The target is a p99 wait of at most 1.1 times nginx's, a finish p99 of at most 1.25 times, and no failed read. **All 30
waits and all 10 finishes met it,** no read failed, and no promise was broken. But some were close:

- **The closest** were with BBR: under 0.5% loss the idle wait was 0.98 of nginx's and the finish 1.15, and beside a
  rival the finish was 1.09. The p99 of 42 idle reads, like that of 12 downloads, is the worst of them, so these can
  miss on other seeds. In a single earlier run nginx finished in 5.5 s beside a rival, which would make ours a miss.
- **nginx still downloads faster with BBR** under 0.5% loss (92 Mbit/s to 83) and beside a rival (26 to 21), because a
  box [holds its downloads back](pacing.md) for the sake of small reads. Its idle medians there are a little
  lower too.
- **The build before missed one cell.** On seeds 11 to 13, `91b7bb6` met the other 39, but in one run a jittery link
  with BBR stayed at 43 Mbit/s, and the finish p99 was 17.6 s to nginx's 4.6. `aab7732` answers the likely cause. We
  could not make it happen at will, so the cure is not proved.
- **Processor time** was 15 to 18 s a run, to nginx's 6 to 7.5.

These runs were on one machine. Most of the cells were [repeated on separate ones](#hard-links-on-separate-machines).

With `--tcp stock`:

| link | system | idle 256 KB | busy 64 KB | 64 KB beside pulls | finish p99 | Mbit/s | failed | warm |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clean | **Tidewater** | 128, 136 | 47, 83 | 64, 104 | 4570 | 90.5 | 0 | 243 |
| clean | nginx | 207, 217 | 47, 126 | 167, 608 | 5467 | 88.6 | 0 | 0 |
| clean | `5201550` | 175, 735 | 47, 105 | 54, 307 | 4929 | 86.4 | 0 | 191 |
| loss0.5 | **Tidewater** | 127, 286 | 47, 108 | 50, 284 | 1201 | 47.8 | 0 | 281 |
| loss0.5 | nginx | 531, 1017 | 124, 288 | 125, 368 | 10151 | 5.3 | 0 | 0 |
| loss0.5 | `5201550` | 531, 988 | 228, 1205 | 292, 1622 | 9509 | 6.0 | 0 | 74 |
| loss2 | **Tidewater** | 136, 353 | 86, 179 | 101, 187 | 544 | 28.7 | 0 | 165 |
| loss2 | nginx | 859, 1561 | 246, 694 | 245, 575 | 7814 | 1.8 | 0 | 0 |
| loss2 | `5201550` | 982, 2885 | 1228, 8381 | 605, 2861 | 7566 | 2.1 | 0 | 49 |
| jitter20 | **Tidewater** | 172, 277 | 62, 81 | 79, 157 | 5810 | 83.9 | 0 | 96 |
| jitter20 | nginx | 273, 295 | 65, 174 | 179, 363 | 6114 | 83.2 | 0 | 0 |
| jitter20 | `5201550` | 277, 292 | 63, 169 | 63, 333 | 28765 | 37.3 | 0 | 144 |
| shared | **Tidewater** | 158, 562 | 77, 261 | 83, 292 | 5722 | 28.3 | 0 | 98 |
| shared | nginx | 471, 707 | 152, 291 | 168, 406 | 12870 | 16.9 | 0 | 0 |
| shared | `5201550` | 491, 667 | 105, 317 | 107, 546 | 28419 | 11.4 | 0 | 76 |

With `--tcp tuned`:

| link | system | idle 256 KB | busy 64 KB | 64 KB beside pulls | finish p99 | Mbit/s | failed | warm |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clean | **Tidewater** | 63, 99 | 47, 65 | 69, 92 | 4375 | 93.0 | 0 | 282 |
| clean | nginx | 63, 223 | 61, 71 | 107, 559 | 4505 | 91.9 | 0 | 0 |
| clean | `5201550` | 63, 104 | 47, 57 | 53, 294 | 5569 | 87.0 | 0 | 166 |
| loss0.5 | **Tidewater** | 92, 238 | 49, 105 | 83, 380 | 5196 | 82.5 | 0 | 343 |
| loss0.5 | nginx | 88, 242 | 87, 340 | 113, 683 | 4506 | 92.3 | 0 | 0 |
| loss0.5 | `5201550` | 85, 324 | 73, 345 | 80, 360 | 27395 | 42.3 | 0 | 134 |
| loss2 | **Tidewater** | 103, 325 | 85, 164 | 98, 269 | 4017 | 65.5 | 0 | 219 |
| loss2 | nginx | 102, 898 | 99, 389 | 119, 468 | 5351 | 60.8 | 0 | 0 |
| loss2 | `5201550` | 102, 411 | 100, 352 | 113, 533 | 39701 | 13.7 | 0 | 107 |
| jitter20 | **Tidewater** | 85, 261 | 63, 77 | 85, 114 | 4624 | 91.5 | 0 | 108 |
| jitter20 | nginx | 81, 279 | 77, 91 | 125, 745 | 9022 | 83.6 | 0 | 0 |
| jitter20 | `5201550` | 98, 110 | 61, 75 | 63, 144 | 22056 | 39.6 | 0 | 77 |
| shared | **Tidewater** | 199, 382 | 117, 309 | 182, 395 | 10346 | 20.7 | 0 | 84 |
| shared | nginx | 189, 713 | 194, 414 | 232, 898 | 9450 | 26.3 | 0 | 0 |
| shared | `5201550` | 233, 717 | 189, 600 | 197, 671 | 40155 | 8.4 | 0 | 70 |

In three of nginx's six runs the lab was 2.3 to 3.4 ms late at p99, and reported that it was a bottleneck.

**Publishes** are to take at most twice as long at p90 when a tenth of the sites are lossy, and they took about as long.
Each figure is one run of 240 publishes, with two of twenty sites losing 2% of their packets, or none. None failed. The
stock runs are of `91b7bb6`, since `aab7732` changes nothing without BBR. With the old pacing the p90
[was 5 to 6 s](slow-holders.md).

    lab/workloads/lossy.py 2 W && tidewater-lab run W --links packets --tcp stock --out OUT && lab/workloads/lossy.py judge OUT

| TCP | p90 in ms, no loss | p90, 2% loss | p99, no loss | p99, 2% loss |
| --- | --- | --- | --- | --- |
| stock | 576, 538, 539 | 539, 572, 541 | 985, 1008, 1023 | 1142, 1446, 1071 |
| tuned | 506, 537, 470 | 512, 540, 525 | 955, 932, 924 | 1092, 1003, 955 |

### Hard links on separate machines

An independent check ran `e589fdb` on 8 virtual machines of 2 cores, with the kernel's TCP and an MTU of 1500. Four held
the floor, and each was also an nginx origin. Each of the other four was a site of one box, capped at 100 Mbit/s and
40 ms from them, on one kind of link. Loss is each way. Traffic was tunnelled, and such machines' speeds vary up to
twofold.

On each, a box and then an nginx 1.22 cache (one worker, plain HTTP, 64 kept-alive connections, whole objects) were
started afresh and warmed for 5 s, three times in turn. A round is 20 s of 64 KB reads at ten a second, and then one
download, sized as in the lab, with four small reads a second beside it. Boxes ran unprivileged. Every byte was checked.

    coldreads publish SET DOWNLOAD_BYTES HOLDER_URL ORIGIN_DIR      # go build ./lab/coldreads, as of 903b918
    coldreads read SET DOWNLOAD_BYTES URL

Cells are **Tidewater** / nginx. Waits are p50 and p99 in ms, over 513 to 642 busy reads and 31 to 61 beside downloads.
The reading boxes held no floor copy. Small reads that `Tidewater-Source` shows were prefetched are `warm`, and left
out.

| TCP | link | busy 64 KB | 64 KB beside a download | Mbit/s, least and most of three | warm |
| --- | --- | --- | --- | --- | --- |
| stock | clean | **48, 84** / 48, 128 | **65, 117** / 149, 626 | **86-90** / 77-90 | 21 |
| stock | loss0.5 | **49, 129** / 129, 294 | **54, 155** / 130, 371 | **48-54** / 4.0-5.0 | 3 |
| stock | loss2 | **87, 171** / 258, 626 | **89, 153** / 252, 750 | **25-35** / 1.6-2.4 | 5 |
| stock | jitter20 | **65, 116** / 66, 181 | **77, 117** / 122, 291 | **73-87** / 64-88 | 33 |
| tuned | clean | **48, 56** / 61, 69 | **61, 97** / 103, 430 | **91-94** / 91-93 | 103 |
| tuned | loss0.5 | **50, 105** / 87, 371 | **88, 331** / 104, 171 | **83-88** / 67-92 | 59 |
| tuned | loss2 | **86, 170** / 98, 396 | **96, 330** / 94, 331 | **66-77** / 40-46 | 96 |
| tuned | jitter20 | **65, 73** / 83, 121 | **84, 114** / 133, 534 | **88-91** / 83-89 | 118 |

No read failed or was wrong, of 6,688 for each system. **15 of the 16 waits and all 8 finishes met the target.** The
miss is beside a download with BBR and 0.5% loss, at 1.9 times nginx's; a p99 of so few reads is the worst of them. In
that row the box already had the start of two of its downloads, and the third ran at 83 Mbit/s. Idle and shared links,
and publishes, were not repeated.

## Builds with riders on HTTP/2

Each section names its build. They ran on virtual machines with 32 AMD EPYC cores. Times are in ms. A cell lists its runs in order, and **bold** ones miss their aim.

### The project's own workloads

Build `3d97a22f` and Debian's nginx 1.22 in [the lab](../docs/reference/lab.md), on the same links and disks, over real TCP,
with every byte checked. Each rider has [its own connection](../docs/reference/riders.md), by TLS 1.3 and HTTP/2. The three
runs are of three generated towns, on seeds that no rule was tuned on.

![Percentiles of the waits on three match nights, with the earlier build bd0d3540](waits-match-night.svg)

| | a live match night | a rush hour, from cold | map tiles and feeds, from cold |
| --- | --- | --- | --- |
| Tidewater's p99 wait | 6.1, 6.0, 6.2 | 8.9, 9.0, 9.2 | 34.5, 23.5, 23.1 |
| nginx's | 49.8, 77.9, 40.9 | 58.6, 64.0, 61.6 | 60.4, 38.5, 37.7 |
| ratio | **0.12**, 0.08, **0.15** | 0.15, 0.14, 0.15 | **0.57, 0.61, 0.61** |
| its aim | 0.1 | 0.35 | 0.45 |
| bytes between sites, over nginx's | **1.058**, 1.037, **1.054** | 1.60, **1.62, 1.65** | **1.42, 1.45**, 1.40 |
| the same, less the trusted holders' | 1.02, 1.00, 1.02 | 1.60, **1.62, 1.65** | **1.41, 1.44**, 1.39 |
| their aim | 1.05 | 1.6 | 1.4 |
| stale reads, % (aim: under 0.5) | **0.63**, 0.11, 0.21 | 0.00 | 0.08, 0.02, 0.06 |
| the worst site's p99 | 7, 7, 8 | 33, 13, 43 | 50, 34, 31 |
| nginx's | 171, 109, 59 | 68, 74, 74 | 98, 46, 57 |
| p99 to a large read's last byte | 53, 12, 22 | 158, 100, 171 | 220, 141, **148** |
| nginx's | 185, 197, 113 | 242, 174, 276 | 279, 293, 120 |

One run of a second weekday, on stream links and five cores, had a p99 of 20.9 to nginx's 58.3. That is **0.36**, on **1.15** times
the bytes, where the aim is 0.33 on 1.0.

No read failed, and no promise was broken. Bytes include the warmup, and Tidewater's durable copies. nginx keeps
none, and is never stale, since its clients are told each newest version for free.

    go build -o bin/ ./cmd/...
    S=8831      # and 8832, 8833
    bin/tidewater-lab generate match-night --seed $S --boxes 24 --objects 500 --warmup 45s --duration 35s --out night
    bin/tidewater-lab generate rush --seed $S --boxes 24 --warmup 35s --duration 45s --out rush
    bin/tidewater-lab generate weekday --seed 7702 --boxes 24 --duration 150s --out day
    bin/tidewater-lab generate transit --seed $S --boxes 20 --objects 4000 --warmup 35s --duration 35s --out transit
    bin/tidewater-lab run night --system tidewater --riders h2 --links packets --scratch /dev/shm/lab --out runs/night

These [workloads](../lab/workloads/README.md) are smaller and shorter than their defaults, with 35,000 to 75,000 scored
reads each. Three or four networks ran at a time, Tidewater's on 10 to 12 cores each and nginx's on 6 to 11, with disks in memory.
The boxes ran under `nice -n 19`, so that they could not starve the lab's links.

### One box

The server has two cores, and `h2load` four others, on loopback, with a browser's headers and cookies. The peer is a
cache of nginx 1.31.1, timed in turn with the box. The *mix* is 19,900 objects (750 MB), read by Zipf's law with an
exponent of 0.9. An independent check's scripts drove these runs and those under "Faults", and are not in this repository.
`tidewater-lab hit` makes a like comparison over HTTP/1.1.

#### Reads for each second of CPU

Build `ec44a5a0`, with four such rigs on the machine. Runs differ by a fifth.

| | over nginx's | aim |
| --- | --- | --- |
| HTTP/2, the mix, after 12 s of it | 1.23, 1.32, 1.35 | 1.0 |
| the same, in its first 5 s | **0.67, 0.78**, 1.17 | 1.0 |
| a handshake and 12 reads | **1.05**, 1.19, 1.20 | 1.1 |
| a handshake and one read | 1.07, 0.91, 0.95 | |
| HTTP/2, 1 KB | **0.84, 0.83, 0.93** | 1.2 |
| the same, with 8 streams | **1.71, 1.75, 1.81** | 2 |
| HTTP/2, 1 MB | 1.75, 1.29, 1.31 | 0.85 |
| HTTP/1.1, 1 KB | **0.84, 0.88, 0.81** | 1.0 |
| a read from a site-mate, both ends | 1.07, 1.39, 1.57 | 1.0 |
| a read from another site, both ends | **0.86**, 1.00, **0.81** | 1.0 |

In the last two rows the peer is two nginx tiers joined by TLS, whose first stores every read. The box stores only what
it finds worth keeping, which flatters it. A quiet box costs more: at 100 reads a second, a hit takes 776 µs of CPU to
nginx's 316.

#### Waits at 4,200 reads a second

Build `ac2c1cf0` serves the mix over HTTP/2 to 256 connections, in open loop with Poisson arrivals
(`h2load --timing-script-file`). These are p99s from a request's sending to its last byte. The aim is 2 ms, and no read failed.

| | Tidewater | nginx |
| --- | --- | --- |
| the first 12 s | **3.6, 2.4, 2.9** | 1.2, 1.3, 1.4 |
| a second 12 s | 1.3, 1.6, 1.9 | 1.2, 1.6, 1.2 |

#### Many riders, and radio links

On Intel cores, a box with 10,000 connections, 500 handshakes and 5,000 reads a second has a p99 of 2.6 to 5.3 ms, in 270 MB.
Over a link of 60 ms and 1% loss, 256 KB takes 516 ms at p99. With [the guide's route](../docs/guides/install.md#the-route-to-riders) it takes 466, and nginx 498.
A returning rider's 5 KB there takes 73 ms in Chromium over HTTP/3, and 228 to 276 at p99, against 190 and 525. It costs 117 µs of CPU, not 46; 256 KB costs 1,600, not 380.

#### Large versions

4 GB onto twelve disks of 2 GB, with a holder killed, takes 95 s by `put` and 90 s by `aws s3 cp`, and no box passes 180 MB. Seeks wait as in 50 MB.
Each is one run on a busy machine: `go test ./lab/e2e/large -run Measure -v -mb 4000 -measure put`.

### Faults

Build `ac2c1cf0`, as 24 boxes in six sites of `tidewater dev`, on six cores. Each second its healthy boxes take 1,800
reads of 16 KB, five publishes, and 40 reads of names that don't exist, by plain HTTP/1.1. That is a light load.
With no fault, the slowest publish took 123 to 229 ms. A leader whose syncs take 1 s hands over in the first 5 s, in which a publish took up to 2.9 s.
[One that is only late stays](../docs/design/voters.md). When `d1eb6364` did so, the slowest publishes took about 1 s with a tenth of its CPU, and 2 s
on a cable with 200 ms each way and loss.

While every box of `eea21363` restarts in turn by SIGTERM, at half that load, the busiest site's p99 in its worst 5 s is 33 in each run,
against a calm 26. The other sites' is **51**, 38 and 33, against 30, and the aim is 1.5 times. About 1% of reads find a closed port, and
go to the site's next box. None fails.
