# Handing over, timed

These runs time [the handing over of a lead](handing-over.md). **A slow leader now costs publishes about 5 s. A rolling restart got
better for publishes, and much worse for reads.**

`d1eb6364` and `ac2c1cf0`, which has other changes too, ran alternately, three times each, driven by an independent check. Each network was
24 boxes in six sites, on six cores of a 32-core AMD EPYC that ran four of them and one other rig. Each second, by plain HTTP/1.1, a hot site took
1,200 Zipf reads of 16 KB and the rest 600, beside five publishes and 40 reads of missing names. No client used the slow box, or tried a
second one. Heavy load was not tried.

Cells are the p99 in ms of each 5 s, over the requests that succeeded, with a line for each run. For publishes that is the slowest of 25.
Reads have only their worst 5 s.

| fault | build | publishes | 404s | 404s that were 503s | reads: hot site | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| none | before | 277 136 116 116<br>234 141 121 205<br>258 154 143 130 | 154 170 155 154<br>165 206 151 169<br>152 175 156 206 | 0 | 33, 33, 30 | 32, 52, 48 |
| | after | 213 123 123 122<br>217 125 123 229<br>133 130 124 123 | 172 175 172 196<br>153 156 154 154<br>180 154 163 153 | 0 | 26, 26, 25 | 31, 30, 30 |
| the leader has a tenth of its CPU | before | 586 975 988 816<br>943 1412 1308 854<br>967 738 534 681 | 587 1004 887 968<br>981 1049 991 994<br>586 596 530 1015 | 0 | 46, 34, 31 | 162, 202, 184 |
| | after | 930 173 146 218<br>1031 219 140 140<br>676 131 256 204 | 615 174 186 172<br>787 172 172 172<br>584 140 140 137 | 0 | 26, 24, 27 | 33, 32, 35 |
| a bad cable | before | 2342 2792 1921 1932<br>2153 2072 1709 1734<br>2073 1815 1710 1844 | 1483 1416 1376 1452<br>1377 1439 1413 1361<br>1485 1490 1473 1472 | 6, 3, 9 | 59, 27, 54 | 912, 706, 705 |
| | after | 2026 964 187 129<br>2234 306 182 152<br>2007 144 207 142 | 1339 163 163 162<br>1490 238 172 173<br>1408 279 172 173 | 0 | 25, 980, 26 | 36, 31, 45 |
| syncs of 1 s | before | 3409 204 234 174<br>3341 3842 3614 3092<br>3642 136 169 208 | 1488 867 890 838<br>1500 1238 - 1514<br>1468 891 905 847 | 80, 707, 87 | 27, 55, 29 | 46, 53, 40 |
| | after | 2103 171 166 131<br>2912 130 **2120** 134<br>2141 134 176 178 | 1479 164 211 160<br>1481 141 141 139<br>1491 162 192 162 | 22, 63, 21, all in the first 5 s | 27, 27, 28 | 32, 31, 31 |
| every box restarts, by SIGTERM | before | 1521 206 1430 136 118 119<br>1221 1166 145 123 147 139<br>1211 149 1843 155 115 185 | 1353 231 1363 296 152 180<br>1325 1288 154 222 149 153<br>1279 198 1451 175 156 165 | 0, 0, 9 | 153, 138, 141 | 54, 51, 54 |
| | after | 614 556 168 128 173 123<br>515 444 148 121 120 120<br>727 744 170 211 156 120 | 454 258 476 190 256 407<br>332 410 266 156 508 484<br>441 358 296 156 315 252 | 1, 1, 0 | **453, 484, 494** | **272, 374, 300** |

- No publish failed under a slow leader. The one of 2,120 ms, well after the handover, is not explained.
- The hot site's 980 ms was in the first 5 s of the one run whose leader stood in that site.
- In the restarts, one or two publishes of 150 found a shut port, on either build. So did 100 to 109 reads of 54,000 before, and **629 to 642** after.
  Of 7,104 reads of fresh parts, 4, 5 and 0 got 503, where none had. The whole roll took 29 s in place of 21.
  `60b10b8c` then kept a stopping box's port open while it hands over. These runs predate it. In three more, at `63764d98` on eight cores, 105 to 138 reads found a shut port and no read of a part got 503.
  But the hot site's p99 was still 435 to 457 ms (before: 126, 135 and 445), and the rest's 259 to 314 (52 to 56).

## The same day's other comparisons

[The benchmarks](past-benchmarks.md#builds-with-riders-on-http2) have the method, and the new build's side. `d1eb6364` alternated with it, on the same seeds.
† marks a run in which the lab was 2 to 5 ms late at p99. The host was busiest during the old build's first run, so take no small gain from it.

| `d1eb6364`, with riders on HTTP/2 | p99 wait, ms | bytes over nginx's | stale, % | CPU, s | `bd0d3540`'s CPU |
| --- | --- | --- | --- | --- | --- |
| `match-night` | 96.7†, 72.4, 76.9† | 1.18, 1.16, 1.16 | 5.1, 5.5, 6.9 | 121, 113, 94 | 87, 92, 79 |
| `weekday` | 26.4†, 31.0, 21.1† | 1.13, 1.07, 1.13 | 0.07, 0.10, 0.08 | 221, 190, 174 | 178, 171, 145 |
| `transit` | 52.7†, 35.1, 28.1 | 1.23, 1.26, 1.25 | 0.70, 0.92, 0.72 | 85, 73, 66 | 69, 63, 55 |

So the weekday's p99 shows no clear gain, for 6 to 7% more bytes, and its largest process grew from about 140 MB to between 237 and 310.
`transit` gains about a fifth, for a sixth more bytes.

At 4,200 reads a second, the old build's p99 was 166, 622 and 1,060 ms in the first 12 s, in which 0, 1,221 and 10,222 reads failed. In the second it was 565, 71 and 269.
