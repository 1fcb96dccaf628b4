# Keeping bulk out of the way, and hedging

## The problem

A priority queue in the box does nothing about the queue in the link, which holds 50 ms. One clip fills it, and every
start behind it waits that long. Nobody tells a box how fast its links are. And delay is not always a queue: the first
pacer slowed down for any delay, so at `5201550` a download had under half of nginx's speed with 20 ms of jitter, and a
third beside a rival with BBR.

## The design

The box that wants a chunk decides when to ask (`internal/read/fetch/machine/uplink.go`). A read's start is never held
back. The rest must pass two limits.

- **A rate:** 1.25 times the best speed lately seen, so that a faster link is found out.
- **A window:** what the link carries in a round trip, plus the time that a lone chunk loses anyway, plus an allowance.
  Once a round, the allowance shrinks by an eighth of a round trip if even the quickest chunk was 6 ms slower than a
  lone one. Otherwise it grows by as much, if the window held a request back.

A queue of the box's own delays every answer. Loss and jitter delay only some, and another's queue delays a lone chunk
too. The sender then deals the bytes out among [several connections](lanes.md).

## The rivals

One run each of `tidewater-lab hard-links --seed 1`, with `--tcp stock` and `--tcp tuned`. A wait is the p99 in ms of
small reads beside a download, which is about the worst of 60. The lab was up to 5 ms late in the tuned runs.

| | wait: clean, stock | clean, tuned | jitter, tuned | Mbit/s, tuned: 0.5% loss | shared |
| --- | --- | --- | --- | --- | --- |
| no pacing (`80f92ef`) | 525 | 793 | 397 | 91 | 43 |
| a rate alone (`310b000`) | 486 | 277 | 285 | 91 | 33 |
| a window alone (`539f313`) | 75 | 86 | 116 | 84 | 20 |
| **both** (`abf586e`) | 76 | 87 | 165 | 73 | 20 |
| both, and bulk on every lane (`ecf6d46`) | 117 | 114 | 107 | 81 | 19 |

The window does the work, and has a price: with BBR, a tenth or more of a download's speed under loss, and half beside a
rival. A chunk that waits behind a lost packet has left the link but still counts against the window.

**The rate nearly went.** A window alone is simpler, and on `generate rush --boxes 50 --warmup 30s --duration 40s` it
did as well: a p99 of 31.4 ms to 31.8. In the [harsh flash crowd](flash-crowd.md), other reads' p99 was 100 and 101 ms
with it, and 83 to 100 in four runs with both. But on the scripted jittery link (`uplink_test.go`) its median queue was
28 ms, past the 24 allowed, and on the real one with stock TCP small reads had 170, 188 and 525 ms. So the rate stays,
on thin evidence.

**Bulk on every lane** is now the rule with BBR (`aab7732`), and not without. In two of some 25 tuned runs a jittery
link stayed near 40 Mbit/s throughout. That is about 300 KB a round trip, just over the 256 KB of windows beyond which
bulk took no second lane. We believe that one connection's window had stopped growing, but 24 further tries did not show
it again.

## The tail under loss was a timeout

With the pacing settled, small reads under 2% loss still had a p99 near 350 ms, like nginx's. That is a repair and then
a timeout: when the packet that is sent again is lost too, nothing follows it to tell TCP so. A lane on a lossy path is
now watched until its bytes are acknowledged, and sent more packets of one byte. Busy 64 KB reads, tuned, p50 and p99 in
ms:

| | 0.5% loss | 2% loss | shared |
| --- | --- | --- | --- |
| one pad after each write (`1b64a4b`, one run) | 82, 167 | 98, 354 | 172, 471 |
| and more during a repair (`7dd067e`, two runs) | 77, 152 | 98, 170 | 181, 438 |
| **and one more after half a round trip** (`91b7bb6`, three runs) | 49, 107 | 86, 227 | 105, 349 |

The last was meant for a full queue, which drops a write's end and its pad together. That it lowered the medians was a
surprise. Our guess is that BBR now sees the connection as short of data, and keeps its estimate of the speed. We did
not confirm it.

## What failed

- **Reno on the lanes for starts,** so that a chunk would leave in one burst. A socket that has once had BBR seems to
  stay paced: the median under 0.5% loss was 74 to 80 ms, where stock cubic has 48. No p99 was reliably better.
- **Larger steps and a larger queue where a lone chunk is slow,** to win back the download beside a rival. It had 22 to
  26 Mbit/s, against 23 to 24 without.

## Thin uplinks at full size

This was the first pacer, a rate alone. At 120 boxes its p99 was 34 ms where the model said 24. It had learned the
link's speed during the preload, when the lab's caps are off, and remembered it for a minute. Measuring afresh
(`ae9e04f`) gave 29 ms, but a 48-box match's finish p99 rose from 215 to 355 ms, for causes that were
[found later](replaced/thin-uplinks.md). So the speed now falls with the answers that show it too high, as well as rising.

## Hedging

An answer is overdue at twice what its path should take, plus 10 ms. Its source is then probed, and the next best is
asked, unless answers keep coming and none has overtaken it: a second request would only join the same queue.

**The first real run collapsed.** On an overloaded machine everything was late, so 201,016 of about 650,000 requests
were hedged, which doubled the bytes and kept everything late. Hedges now have a budget of 4% of requests (`7bdb350`),
apart from silences of over 400 ms. A healthy run hedges about one request in 4,000.

With the budget at zero, so that only those long silences are hedged, the storm's live p99 was 30.4 ms against 30.5 with
it. We had expected more. Each box pays for a stopped peer once, and then avoids it, which is too rare to reach a p99.
The budget is for those few reads, which wait tens of milliseconds instead of 400.
