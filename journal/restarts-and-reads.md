# Reads while boxes restart

**Problem.** After [standing orders](standing-orders.md) and [handing over](handing-over-runs.md), a rolling restart took the worst 5 s p99 from about 50 ms to 260 or more.

A trace of every read that took over 70 ms showed two causes.

| cause | change |
| --- | --- |
| A parent announced a version to a site with a floor copy, and the holder passed it to a lead that had just changed. Readers waited 400 ms, 2 ms from that copy. | Such a site gets no announcement. A site-mate's floor copy is asked first. Otherwise the sender is a source of the fetch machine, timed by its round trip. |
| The port was open from the start of the process. Riders waited while it opened its disk, and then 60 to 300 ms for its first word from the ledger. | The riders' ports stay closed until the box has caught up, for 2 s at most, unless no site-mate is fit. |

Two other ways were reasoned about, and not built. A shorter timeout fetches twice what a thin link is still bringing.
A lease that outlives a restart would serve hits at once, but adds a way to be wrong about freshness, and misses still need connections.

## Runs

24 boxes in six sites of `tidewater dev`, on five cores, each stopped by SIGTERM and started in turn. A hot site takes 600 Zipf reads a second, and the rest 300, beside five live streams.
A reader that is refused a connection tries the site's next box. `0bd2fc86` and `eea21363` ran alternately. Cells are the p99 of the worst 5 s, in ms.

| | calm | before | after |
| --- | --- | --- | --- |
| the hot site | 25 to 28 | 148, 195, 133 | 33, 33, 33 |
| the rest | 30 to 35 | 55, 68, 70 | 51, 38, 33 |
| live | 20 to 54, as the streams begin | 260, 192, 255 | 25, 21, 19 |

The changes were timed only together. By the trace, the first two rows are the ports' gain, and the last is mostly the orders'.
No read failed, and no publish took over 420 ms. Two publishes of 150 were refused a connection, and tried no other box.

**The price is a port that is closed for longer.** With readers that try no other box, 1.1% were refused a connection, against 0.2%.
When a whole site starts at once, its riders are refused until a box has opened its disk, where they used to wait.

On one `match-night`, the streams' publisher, the hub and the busiest box were each killed for 5 s. The live p99 of those windows was 16 to 34 ms.
