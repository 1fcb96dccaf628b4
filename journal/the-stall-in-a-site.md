# The stall inside a site

In the last run of 400 boxes, 56% of the slowest reads never left their site, and the lab's player and links were 3 to 6 ms late at p99.

One station of that workload, with its own reads, shows the same on one machine. With `--real-time` the player
was 0.3 ms late there and the links 0.2, against 0.9 and 1.3 before. Those are single runs, on a shared machine.
