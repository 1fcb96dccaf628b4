# Going round a slow holder

**The problem.** With a tenth of the sites lossy, over a quarter of all trios have a lossy box. It answers pings, so it
was never taken for silent, and every such publish went at its pace.

    lab/workloads/lossy.py 2 W && tidewater-lab run W --links packets --tcp stock --out OUT && lab/workloads/lossy.py judge OUT

That is 240 publishes of 50 KB to 3 MB in 30 s, on 20 boxes, of which two lose packets. The publishers' own links are
clean. Each figure is one run's p90 in ms, with its p99 in brackets, on a busy machine.

| stock TCP | no loss | 2% | 5% |
| --- | --- | --- | --- |
| As it was, with its own pacing | 675 (1,067), 561 (1,050) | 5,739 (14,099), 5,071 (16,454) | not run |
| Plain calls, in a window of 4 MB for each holder | 536 (856), 490 (949) | 1,748 (7,022), 4,892 (14,511) | 8,357 (35,244); 2 failed |
| **And going round stragglers** | 519 (951), 529 (897) | 787 (9,156), 673 (10,912), 780 (6,225) | 717 (4,127), 572 (15,110) |

With BBR the last was 533 (847) with no loss, and 542 (1,365) at 5%.

A straggler is judged against the other holders of the same bytes, and not against a speed, so that a publisher's own
thin uplink blames nobody. The same test has a stand-in asked and the site remembered. The stand-in alone would cost
three times the usual wait on a quarter of all publishes, and memory alone would leave the first of them slow (both only
reasoned about).

**A wrong turn.** At first the allowance took no account of load. In a preload of 5,000 objects on 64 boxes, the large
disks were the busiest and so were taken for slow: it took 15.0 s and not 8.3, in 208 trios and not 166. The allowance
now grows with the publisher's uploads under way, and two runs took 9.2 and 8.8 s, in 166 and 165 trios.

The memory of slow sites has since given way to [probes](slow-boxes.md), and a long upload races its holders. The rest is as it stood before that.

**Still slow.** The p99 is little better. An upload of over 1 MB can't change holders for speed, so each publisher may
spend one of those on each lossy site in ten minutes. Publishers don't share what they learn. One whose own link is
lossy is slow whatever it chooses. A repair goes round a stand-in only after it has run out of time once, which takes a
minute, and that has been tried only in simulated time.
