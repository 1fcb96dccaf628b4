# A cut is learnt once, and a failure makes no more work than a success

## The problem
On 400 boxes, with CPU to spare, a heal took the p99 to 16 s. Among 4,000 in simulated time, a cut-off box with five
misses a second sent 1,590 messages and made 354 dials a second. Each earlier run had found a storm, and each storm had
been given a bound: on sweeps, on guesses, on dials under way, on how long a stranger was left alone. The causes were still there.

| cause | what it cost |
| --- | --- |
| A miss that its holders didn't answer asked every site. | In proportion to the network, for each such miss. |
| Any error or delay on a relayed call made the caller dial. So did a relay with no way. | A handshake for each late answer, which made the next one later. |
| Each box found out about each peer by itself, and forgot after 3 s. | 23 dials a second for the plan alone, for as long as the cut lasted. |
| A quick failure was tried again eight times a second, and a held read four times. | In proportion to the length of the cut, since held reads pile up. |
| A held read's client heard nothing, and asked another box each second. | Each held read became as many as the site had boxes. |
| Every box measured the round trip to every site. | 500 dials at each start, and as many from others. |

## Finding a copy
[The ledger now names the holders](../docs/design/custody.md), so the sweep, both kinds of registrar and the guesses are
deleted. Four ways are left: the site's leads, the neighbours' gossip, the named holders, and whom those point to.

**What the sweep had been hiding.** `TestAStarvedBoxBehindACutServesTheNewestVersionInReach` failed at once: one read in
twelve got an older version than a neighbour had. Gossip is told once, and was withheld from a site whose boxes were all
suspects, as a paused box is. The sweep had found such copies anyway. It is now sent regardless, since a paused box still
reads it. News that is lost with a connection is still not repeated, so a demand copy that was made during a long pause
or a cut can stay unknown to the neighbours. Floor copies can't.

## Who can be reached
The question was how much a box may conclude without asking. The fourth promise holds for any cut, such as two distant
sites that are cut off together, and for a site that has dead boxes as well.

| option | verdict |
| --- | --- |
| Take a silent site's word for all its boxes, and refuse without asking. | Only reasoned about. Two dead boxes would hide a third's copy. That would be a new limit on the promise. |
| Have each site probe every other, so that it knows its side of the cut. | Only reasoned about. To be right within 10 s it needs 100 dials a second among 500 sites, and grows with the network. |
| Probe two sites a second at random, and gossip the result. | Only reasoned about. Two sites cut off together would take two minutes to meet. |
| Have the gateway ask for its whole site, and share the answer. | Only reasoned about. Among 4,000 boxes, site-mates seldom want the same holder within 5 s, so it adds two messages and saves no dial. And a stolen gateway could make its site refuse. |
| **Conclude freely for what is optional, and ask the very box before refusing.** | Chosen. |

So there are two grades. *Suspicion* spreads from a box to its site, and from a sample of eight sites to the uplink. It
stops fetches, the plan's dials and repair from trying. *Evidence* is a question that the holder itself has ignored, and
only that turns a read to an older version or a refusal. A miss behind a cut therefore still costs a dial for each known copy,
which is in proportion to the box's own readers. Both grades are in the one record that the transport keeps.

Each box draws its own sample, and is not told by a site-mate. That is eight pings, once, and needs no trust.

I first meant to detect a cut by counting failed dials. On the large side of a cut nearly all dials fail too, since only
the dead are dialled. The ledger's freshness doesn't serve either: with the voters dead, every box would think itself cut off.

## Dials
Redials come out of a budget, as retries do in gRPC: time adds two a second, and a success two more. Silent sites get two
probes a second between them. When one answers, all are forgiven, and dials that were hanging are begun again. Without
that last step, a test's reads waited 1.4 s after the heal behind a dial whose first packet the cut had swallowed.

A relay that has no way now dials for its site, one box at a time, and a caller never dials because a relay failed.
Proposals to the leader are no longer relayed at all: with five to ten trusted boxes they never needed to be.

## Held reads
A refusal now says what the read lacks. One that lacks a copy waits for one of its silent holders to be heard, or for the
ledger to name others. One that lacks entries waits for the ledger to move. Only "too busy" has no event, and backs off.
A heal frees hundreds together, and their bytes would fill a station's uplink for seconds, so they resume eight at a time.

The client is sent `102` twice a second. That is dangerous if this box is the sick one, since the client would stay with
it. So it stops if the box has lost its disk, reaches none of its site-mates, or has been behind them for 3 s.
The JavaScript client's `get` never asks a box to hold a read, since `fetch` hides interim answers.

## Round trips
A site's gateway measures another site, and tells its site-mates. Saving the table on disk would have been less code,
but leaves a first start, and a start on a lost disk, as they were.

## What 400 real boxes then showed
The first run on 25 virtual machines (`273f395`) broke no promise, and the p99 was back to 70 ms in the second 5 s after
the heal. But in the first 5 s it was 4.9 s. I had expected the held reads' bytes to be the cause. It was the hits: a box
that had heard that it was behind held every read until it had caught up, and that took 3 to 4 s on a machine where a dozen
boxes did so together. Three fifths of that work was not publishes but the new holders of 19,000 repaired copies.

| change | why |
| --- | --- |
| Repair's rate across the network fell from 200 copies a second to 50. | Every box applies each new name. At the peak rate of publishes, repair at most doubles the ledger's work. Among 4,000 boxes the old rate would have filled the log during one cut, and sent its boxes for snapshots. |
| Each box starts its share of that rate at a random phase. | In the model, at the lower rate, 2,000 boxes took their turns together and made 199 copies a second, not 50. With the phase they make 42. |
| For 3 s after a heal a box serves what it has, marked stale. | It owes no new version for 10 s. The grace needs 10 s of silence before it, so a box that was only late gets none unless it had broken the promise already. |

Restarting 16 boxes on one machine took the p99 to 1.4 s for 5 s. Each spent about 1.3 s of CPU, and they had eight cores
between them and their clients. On a copy of one's disk, 38% of a start went on decoding the whole catalogue to find the records
of its 870 floor copies. It now decodes only those. The rest is replaying the log (20%), checking the catalogue (14%), and
listing the demand copies (9%).

## Figures
With those changes (`c7788ee`) the first 5 s after the heal had a p99 of 1.2 s on 400 boxes, and the next 5 s 48 ms. On 1,000 they were
2.7 s and 141 ms. The restart got no better: 2.2 and 1.6 s. Locally the start's CPU had fallen only from 0.89 s to 0.68 and 0.81. [SCALE.md](../docs/SCALE.md) has those runs,
and [the simulation](simulating-at-size.md) has messages and dials, before and after, at 500 and 4,000 boxes.

## A read that hung across a heal
`lab/faults/check -seed 6103 -run LargeNetwork -large-sites 60` had one `HEAD` go unanswered for 10 s, from 2 s before a heal, at a box that was
answering everything else. The record doesn't show where it waited. By reading, there is this way. The search skips the newest version's holders, which had
just been silent, and waits for all the other boxes that it asked. Pings that the cut had held are answered at the heal, and look like a long queue, so a
dead box is then given up to 10 s. A search now asks the boxes that it skipped as soon as they are back. A unit test has that way, but it is not shown to be the one that was taken.

## A site that heals alone
A test from before this design heals one site while a hundred stay silent, and demands that misses go by the gateway again 5 s later. It
failed 17 runs of 20. I had put that down to the probes' lap, but the site is seldom probed at all: the box takes itself for cut off, and so presumes
it silent, while its own site-mate has a working connection to it.

| option | verdict |
| --- | --- |
| Hand every call to the gateway, which carries it if it needs no dial. | Only reasoned about. It would pass the test, but a real miss doesn't try a site that is taken for silent. |
| Have a gateway tell its site-mates of each site that comes back. | Only reasoned about. In a stadium that is 150 messages from each box, just at the heal. |
| **A box that is cut off asks one site-mate a second which sites it has heard.** | Chosen. The test passes 100 runs of 100. It is two messages a second at any size. |

A site that something awaits, or that a site-mate has heard, is also probed sixteen times as often as the others. One such among 100 is found
within 5 s, where 17 runs of 20 took longer. There are still two probes a second. Among 1,000 simulated boxes, a cut-off box with readers made 16 to 21 dials a second,
before and after.

## What is left
- A site that heals alone, and that nothing awaits, waits for its turn to be probed: half a second for each silent site. Reads still reach it, by a dial of their own.
- On the large side of a cut each box learns of each silent site for itself, at the cost of one late answer. In the simulation, where half
  the reads are cold, that doubles the p99 for the first minute.
- None of the rivals in the first table was built.

## The details, as built in 0.4.0

A cut may hide thousands of boxes, so two failures in a site stand for that site, and six of eight random sites for all of them.
Silent sites are probed in turn, at most two a second. One that comes back dials its peers.

That only says what is worth trying. A read with no other source still asks each box that has a copy, and only that shows a copy to be [out of reach](../docs/GUARANTEES.md#4-visible).
