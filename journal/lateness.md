# Lateness may remove work, and never adds any

**Problem.** [4,000 boxes](four-thousand.md) collapsed because a late read became 15 tries, each held for 27 s, and because a late box drew probes, dials and trials from all its peers.
An ordinary box sent 237 messages a second, and fetched 193 KB ahead for each 7 KB that was then read. Each loop had its own bound, and together they had none.

**Decision.** Held reads wait in one bounded queue, retries are marked and shed first, and one budget pays for all background work.

Every figure here is from one run, on a machine whose 32 cores had a load of 120 to 280. Counts can be trusted further than times.

## Holding

| option | verdict |
| --- | --- |
| Hold 512 reads when calm | Not built. A cut of 27 s at 100 misses a second needs 2,700, and riders' watches are held reads too. The bound is 4,096. |
| Count watches among the 64 of an overload | Not built. A watch that is refused comes back each second, and one that is held costs nothing. |
| Site-mates tell each other that they are overloaded | Not built. It is 150 messages from each box, at the worst moment. Marked retries already say it, so a box says "later" once a quarter of what it refuses is retries. |
| Say "later" behind a cut too | Not built. A client may know a box of another site, which would do better. |
| Refuse retries in a passing stall | Not built. The "later" would end a read whose first try was about to be answered. |
| Put a read's deadline in each request for chunks | Not built. A lead already drops a request that is not renewed for 5 s, and a read has 8 s. It now also stops hedging and retrying for it. |

A site of 40 boxes on two cores took 700 reads a second, and ran for 1% of the time from 25 to 35 s. The lab's client ignored both headers.

| | failed, of 45,000 and 36,000 | prompt again | pings | standings | refused by the gate |
| --- | --: | --- | --: | --: | --: |
| the queue alone | 7,665 | not in 45 s | 222,043 | 56,456 | 181,571 |
| and the budget, with no far trials | 0 | after 19 s | 14,319 | 5,604 | 58,740 |
| the same, with a client that honours the headers | 3,634 | after 16 s | 38,182 | 5,459 | 16,312 |
| 0.3.0 | 1,836 | not in 31 s | | | 50,289 |

The first run shared its cores with another measurement for a while, and lasted 14 s longer. But it shows a wrong guess: that holding was the whole cause.
In the last two runs the lab's own player stalled for 3 s. A client that honours "later" gives up reads that one which ignores it gets after 10 s.
The boxes' trials of each other were four times as many messages as their chunks.

## The port's line

Four boxes on one core were offered five times their capacity for 16 or 20 s, by clients that wait 3 s. Half of the reads were hits.

| | goodput, of capacity | what the profile showed |
| --- | --- | --- |
| 0.3.0 | 0.77 | |
| the queue, and then the budget | 0.86, 0.74 | A third of the CPU accepted and closed connections whose clients had left. |
| a line of 128, once a newcomer has given up at a refusing box | 0.66, 0.86 | The line had only moved: 3,400 requests waited to be taken up. |
| and one newcomer for each eight answers | 0.82, 0.93; 1.34 on quieter cores | **It failed `TestRefusingDoesNotKeepABoxFromTheLedger` twice in three:** probes could not connect. |
| **the same, but only once a second generation of newcomers has given up** | 1.20, 1.13 | That test's crowd comes once. It passed three times of three. |

At twice its capacity the site gave 1.19 to 1.35 with every build. Goodput passes 1 because misses are refused first. It is prompt 2 to 6 s after the flood.
The price is that in such a flood the kernel drops most newcomers, with no 503.

Taking requests up newest first was not built. Among riders who ask again at once, those at the bottom would never be heard.

## The budget

`lab/scale -scenario starved -boxes 250`: an ordinary box's messages and handshakes a second.

| | calm | a fifth of the boxes starved | the 10 s after |
| --- | --- | --- | --- |
| 0.3.0 | 27, 0.14 | 39, 0.5 | 102, 2.8 |
| with the budget | 28, 0.14 | 29, 0.33 | 39, 0.64 |

The first build shrank the budget whenever the uplink's queue seemed long. Two starved peers were enough for that, and healthy boxes' gossip fell from 6.7 messages to 1.8.
Now the links count only while no other site answers in time.

A flat 20 messages a second would end a busy box's prefetching, and a gateway's gossip. So a read earns two messages, and a gateway one for each that it is sent.

A plan's first dials are not charged. At 0.2 a second a new box would be cold for twelve minutes. Nor are lanes, which a transfer awaits, or the probes that watch for a heal.

A trial stopped when more than two site-mates were over 20 ms late. That kept a bad cable from being found in a busy site of four, so the line is 50 ms.

## Prefetching

It may take twice the bytes that reads needed from other sites. On `rush` (seed 5511, 16 boxes, from cold), that moves the first fill later, and not its total.

| | MB between sites in the first 30 s | in all | reads that then left their site |
| --- | --: | --: | --: |
| 0.3.0 | 681 | 817 | 0.3% |
| with the budget, twice | 553, 562 | 817, 802 | 0.9%, 0.7% |

The p99 was 16 ms, against 50 and 30. The lab's own links ran 13 and 4 ms late in those two runs, so they can't say what the cost is. But it is near the 1% at which a p99 jumps.

## The details, as built in 0.4.0

One budget (`transport/budget`) pays for prefetches, gossip, searches, trials and redials. It grows with useful work, and shrinks while the box is late. Repair has a share of its own. Reads, publishes and the ledger pay nothing.
