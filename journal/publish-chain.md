# Publishing along a chain

**The problem.** In `lab/workloads/crowd.py` a 50 MB clip took 12.3 s to publish through a station with a 100 Mbit/s
uplink, where nginx's origin took 4.0 s. The publisher sent all three copies itself.

The figures are from eight real processes, three runs of each design, on a busy machine (load average 30 to 70):

    lab/workloads/publish.py clip W && tidewater-lab run W --system tidewater --out OUT && lab/workloads/publish.py judge OUT

| 50 MB, no holder in the publisher's site | three direct sends | **a chain** |
| --- | --- | --- |
| `clip`: from a 100 Mbit/s uplink | 12.5, 12.4, 12.4 s | 4.6, 4.9, 4.6 s |
| bytes that left the station | 150 MB | 50 MB |
| the station's reads meanwhile: median; slowest | 30 to 33; 53 to 56 ms | 31 to 37; 64 to 69 ms |
| `fast`: 1 Gbit/s everywhere | 1.8, 1.8, 1.6 s | 1.9, 2.2, 1.9 s |

So the chain is a little slower where links are not the limit. It did not make the station's reads quicker, as I had
expected: pacing had already kept them out of the queue. They share the uplink for a third as long.

## Who tells whom

Only the chosen design was built. The others were reasoned about.

- **Each holder pushes to the next.** Fewest round trips, but an ordinary box would stage bytes on another, and need a
  signed grant to do it.
- **Seal one copy, and have the others fetch it.** No new messages, but the hops run one after another.
- **Acknowledge one copy, and let repair make the rest.** Then an acknowledgement would not mean saved.
- **The publisher orders each hop: "take this chunk, with this hash, from that box".** Chosen. A holder only answers
  reads of what it has staged, and the taker checks them. The taker paces the hop in the lanes that its reads use.

The price is five round trips before the publisher may forget a chunk, so the window went from 4 MB to 8.
That is also why uploads under 2 MB still go directly. That threshold is arithmetic, and was not measured.

A failed take doesn't show which end is at fault, and a liar could use it to have an honest holder dropped. So it
costs neither its place: the hop is given up, and the publisher sends those bytes itself. A holder says "taken" in so
many words, so one that doesn't know the order is also sent the bytes.

`faults` publishes 9 MB every second while one box after another is paused or killed. In two runs no publish failed
and no promise was broken; the median was 1.2 and 1.5 s, and the slowest 8.5 and 8.2 s. Direct sends can't keep up with
that rate even without faults (one run: median 29 s).

## A silent holder

A paused box is given up after two seconds of ignored pings. Only then was a stand-in asked, and that one might be
paused too. Giving up sooner would refuse publishes whenever one of only three boxes was briefly slow. So the box is
still waited for, and after 0.6 s a stand-in is asked **as well**. If both seal, custody collects the extra copy like
any surplus.

| `pauses`: 160 publishes of 20 KB | wait, then replace | **ask a stand-in too** |
| --- | --- | --- |
| median | 103, 103, 102 ms | 106, 103, 103 ms |
| slowest | 2,518, 2,520, 2,514 ms | 866, 713, 1,012 ms |

Still slow:

- An upload of more than 1 MB waits the full two seconds for a silent holder. If it was under way, the stand-in is then
  filled through the publisher, which costs its uplink another copy. A stand-in could take from a sealed holder instead.
- When the silent box is the ledger's leader, the commit waits for an election, 1.25 to 2.5 s.

## The details, as built in 0.4.0

The box that takes [a publish](../docs/ARCHITECTURE.md#a-publish) needs no room of its own. An upload of 2 MB or more crosses its uplink once, along a chain.
A holder that dies, fills up or [is slow](../docs/design/slow-boxes.md) is replaced on the way, within a budget, so some of a burst that meets a large cut may get 503.

Uploads that the link has no time for wait for up to 20 s, or 55 s in a line of twelve or fewer, and otherwise get 503 before a byte is sent on.
