# What format 7's mends cost

Each row is three runs of `1a950c4d` and three of the new build, in turn, on a quiet machine of 32 AMD EPYC cores. The mends were timed together, and not one by one.

**Reads,** at `75314c8b`. A corner of the target ran on six cores: 16 boxes with 100 reads a second each, eight far holders, and 50 publishes a second.
The lab called itself a bottleneck in five of the six runs.

| | `1a950c4d` | new |
| --- | --- | --- |
| p99 wait, ms | 26.5, 26.0, 25.7 | 27.3, 24.6, 23.9 |
| a box's share of a core, % | 9.8, 9.4, 8.4 | 9.6, 8.5, 7.5 |
| its messages a second | 266, 264, 269 | 270, 266, 266 |
| failed reads, of 32,684 | 0, 0, 0 | 0, 0, 0 |

**Publishes,** at `2bb5811a`. Ten boxes on eight cores took 300 a second for 25 s, with real syncs. These were unmarked writes over HTTP/1.1, so marks and HTTP/2's pings were not timed.

| | `1a950c4d` | new |
| --- | --- | --- |
| p99, ms | 212, 211, 211 | 216, 215, 211 |
| the leader's share of a core, % | 46.8, 42.4, 43.6 | 46.9, 44.6, 41.7 |
| another trusted box's | 38.3, 31.5, 33.7 | 40.6, 39.2, 34.6 |
| an ordinary box's | 10.0, 8.6, 9.7 | 11.1, 11.0, 10.7 |

Reads cost the same, within the spread. A holder pays about a tenth more CPU for publishes. The likely cause is [the sync of each small copy](bugs/failed-write-back-is-taken-for-synced.md), which was not timed apart here.
