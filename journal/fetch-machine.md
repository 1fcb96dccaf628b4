# Fetching as one state machine

## The problem

A cold read of 256 KB was 11 to 16 calls and some 40 goroutines. Each chunk had a flight, each flight a hunt, each hunt
its attempts, and each attempt a watch. They were spread over 13 files and read the clock in 32 places. None could be
tested without a network, and every fault had been met with one more rule.

## The design

One job for each chunk that anyone is waiting for, in a machine that takes events and gives effects
(`internal/read/fetch/machine`). It runs under one lock, on whichever goroutine brought the event, so there is no queue
and no wake-up. A step's asks are gathered into one message for each box.

**Answers are one-way notices, not replies.** We first sketched a stream for each request, with an end and a way to
cancel. But a chunk says what it is and is verified alone, so it needs no order and no connection of its own. That left
the transport free to spread chunks over [several connections](lanes.md). The price is that a request can't be called
off: a hedge that loses is still sent. That is at most one window.

**The machine concludes nothing from silence.** With no source left it asks the locator, and fails only those readers
who were waiting when that search began. A lead that has no source says so at once, and its site-mate searches for
itself, so nobody serves an old version on another box's word.

**One job, not two.** Two boxes may each take the other for the lead. The old cure was separate flights for the two
hops. Now a box that is asked to lead simply stops waiting for any other.

## What went

| | why |
| --- | --- |
| The shortcut past the lead, with its count of mistakes, and every box overhearing all the news | It saved a miss the 2 ms hop to the lead, which is a tenth of a cold network's p99 and nothing to a warm one's. We gave that up. |
| A file for each chunk | Chunks that arrive together share a file, so a clip is a quarter of the files. One large file would save more, but the budget could not shrink it when a floor copy needs the room. |
| A message to each neighbour from each box | A site speaks through one gateway. On 50 boxes gossip fell from 22 MB to 12. |

## What the old tests caught

- A stolen lead that answers pings and never sends a chunk was asked again for ever. A lead that has sent nothing for
  half a second is now hedged.
- Hedging on lateness alone made 17% more requests on a choked uplink. A request is not late while answers keep coming
  and none has overtaken it.
- Prefetches behind a cut each started a search. They are no longer worth one.

An independent check then found that a chunk waiting to be written was served without being hashed again, and that the
test for this had been deleted with the old cache. The simulation found a job that ended twice.

## What it didn't do

The aim was half the constants and fewer lines. Counting reading, placement and the mesh, numeric constants went from
290 to about 250, and lines from 9,500 to about 10,700. Fetching, pacing and admission lost two fifths of their
constants. The mesh grew by its lanes, and the locator by a search that is the same at every size.
