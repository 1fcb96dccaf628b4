# Who reads what: each box keeps its own figures, and signs them when asked

**Problem.** Content owners want yesterday's reads by venue. There may be 4,000 boxes and 5 million names, some venues pay for each byte,
nothing that every box does may fall on the trusted ones, and any ordinary box may be stolen. `tally` has an hour, in memory, without names.

## Options

Only the last was built. The others' figures are arithmetic, at 2 kB for a box's hour.

| | for | against |
| --- | --- | --- |
| Boxes push counts to trusted boxes, or publish them | A dead box's reads stay. | 1.3 GB a week on those boxes, or 4,000 entries an hour that every box downloads. A retry or an old disk counts twice, unless each box has a cursor that is saved with the sums. |
| One box sums its site, as the console's rounds do | An eighth of the bytes. | A stolen box rewrites its site-mates' figures. |
| The asker dials every box | No signatures. | 4,000 handshakes, half of them through relays. |
| **One box in eight passes on its site-mates' signed summaries** | Nothing is sent unasked. Counts are never moved, so none is counted twice. | A box that is away is missing, and one that has gone takes its week with it. |

Site-mates could keep signed copies of each hour, to mend that last loss. It would take a second way of asking, and the keys of boxes that have left the roster.

Names are kept by cutting to the busiest, so a count is a lower bound. Space-Saving gives an upper one, by handing an evicted name's count to its successor,
which has no meaning for that name's bytes, hits and waits.

## Figures

On two shared cores of an AMD EPYC. The first three rows are from `go test -bench . ./internal/observe/usage`, with Zipf names out of 5 million.

| | |
| --- | --- |
| Counting a hit, with both cores on one name | 40 ns, no allocation. The wait uses the clock reading that the `Date` header already took. |
| The same with each second's saving, which is off the read's path | 0.25 µs a read at 100,000 a second, 0.9 at 5,000 (0.5% of a core), and 1.6 to 2.8 at 100 |
| A busy box's summary of a week | 150 ms, 22 kB |
| A day of 4,000 boxes, joined in memory | 500 calls, 8.8 MB; totals exact, and the ten busiest names within 1% |
| Eight real boxes, through a cut, kills while idle and a restart of all | exact in every row |
| h2load on 3,000 names for 40 s, with a 20 s cut, and a box killed at 1,000 reads a second | 106,300 of 106,870 reads; the 20 busiest names were 0.2% to 3% short |
| A real box's CPU for a hit of 1 kB, alternately without and with | 18.3, 17.5, 20.0 µs and 19.0, 16.0, 20.3: lost in the noise |

Adding each second's rows straight to the hour, with no table or sort in between, cut allocation by a third, and gained no time that could be measured.

Bytes are counted where the exchange ends, and not where `tally` counts a read. That has only the span's length, which overstates every video that a player breaks off.
