# Overload

*The rules below have since been [rebuilt as one](old-or-wait.md), and the gate [as pools and turns](pools.md). The scenarios that they answer are still its tests.*

## The problem
Boxes that were short of CPU fell behind, stayed behind, and then served versions more than 10 s old though every link
was up ([cpu.md](cpu.md), and 293 times at [4,000 boxes](scale.md#4000-boxes-at-the-full-rate)). Two tests on real
processes reproduce it: `go test -tags faults -v -run 'Overload|Snatches' ./lab/faults`.

- **A flood.** One site, or all three, shares a core with 20 busy loops, and is offered eight times the reads that it
  could answer just before, mostly of 200 KB that it lacks.
- **Snatches.** Four boxes of ten run for 40 ms in every 1.24 s. The old code served too old a version in two runs of
  three.

Our first try, pinning a lab run's boxes to one core, made waits of 20 s but broke no promise. Most of the publishes
failed, so there was little to be late with.

## The causes
1. **A late answer was thrown away.** The ledger's scout waited a second. When every answer took longer, a box heard
   nothing at all, and took itself for cut off.
2. **A box blamed others for its own lateness.** After a stall its timers fire before it reads the answers that are
   waiting. It hedged, gave the holders up, and fell back on an older version.
3. **Nothing bounded the work begun.** Every read shared one queue with the ledger, and was served after its client had
   left.
4. **Bulk never recovered.** We found this by accident, on a machine that others had overloaded: reads stopped at
   exactly 256 KiB for 30 s. Lag looks like a queue in the link, so the pace fell to its least; starts outran it; and
   what they took was owed by bulk, without limit.

## What a box does now
It measures its *lag*: how late a timer's goroutine runs, from the back of the queue (`internal/read/admission`). Links
and dead peers add none, so a cut is never taken for overload. A count of reads under way can't tell the two apart.

| lag | what happens |
| --- | --- |
| over 20 ms | Four times the lag is taken off every other box's lateness, before hedging it or giving it up. |
| over 100 ms, twice running | Reads pass a gate, whose limit halves while that lasts and grows when it doesn't. One chunk that the box holds is exempt. Read-ahead shrinks to a piece. |
| and someone has waited 4 s, or 512 are waiting | The overload is a lasting one. The queue is kept short, and the rest get 503 at once. A client that sent `Prefer: wait` waits instead. |
| three stalls of 200 ms in a row, with no calm run of 0.9 s between | The box is *starved*, and [listens for longer](#waiting-for-evidence) before it serves a stale version. |

Besides: the scout waits 7 s; a holder that says it is busy is no ground for an older version; a request is skipped if
its cancel has already come; bulk owes at most half a second; and a client that is stalled for 3 s in the middle of a
read makes its next chunk urgent.

## Rivals
The flood, on a shared machine. Each cell is the reads a second answered within 3 s, over the capacity measured just
before. One run each, unless several are given, and they are noisy.

| | one site | all sites | abandoned after 8 s | |
| --- | --- | --- | --- | --- |
| no gate | 54/123, 86/185 | 188/248, 231/396 | 66 to 91% | The site failed both times: probes could not even connect. |
| a gate for misses only, 2,048 waiting | 78/154 | 286/306 | 74% and 10% | Hits filled the queue. The site was still down 8 s after the flood. |
| a gate for hits too; waiters look for their client every 1.5 s, not 0.25 | 83/197 | 254/428 | 2% | Scanning the waiters' stacks, the collector took 23% of the CPU. |
| 512 waiting; floor chunks re-read only if memory answered for them | 126/209 | 329/479 | 1% | On a far busier machine this gave 77/198 and 189/502, and **failed**. |
| refusing at once when it lasts | 140/267, 236/174 | 378/552 | 0.1% | |
| the same, with a gate each for hits and misses | 146/257 | 308/456 | 22% and 8% | Hits took the time that accepting needed, and half the publishes failed. Dropped. |
| the same, one gate, with a least limit of 8, not 16 | 154/264 | 313/530 | 0.7% | No better. Dropped. |
| **a shorter queue, and a cheaper refusal** | 155/235 | 508/477 | 0.3% | Kept. |

A refusal still has to be read, parsed and written, and at eight times capacity we reckon that is over a third of the
CPU. At three times, with the fifth row's code, goodput was 293/262 and 662/559, where the old code gave 125/177 and
343/309, abandoned 59% and 40%, and gave seven probes too old an answer or none. No run with a gate gave one.

**The test was changed after that failure.** It compared two rates by the wall clock, taken at different times, while
strangers took a varying part of the core. It now counts the time that the core gave to the boxes and the loops, which
on a quiet machine is the same. That sharing caused the failure is likely but not shown, so the last and fifth rows were
made as well. The bound, half of capacity, has little slack.

A wrong guess, caught by the simulation: that a holder heard from after it was given up on was only slow. Across a
one-way cut it is heard all the time, and the box refused a version that it should have served.

Another: that three stalls within 2 s of each other must be a lack of CPU.
[One seed](audits/earlier-audits.md#three-pauses-pass-for-starvation) paused a box three times, a second or more apart, and it
refused what it held. Now 0.9 s with no lag over 20 ms, which is time enough to hear from a leader, starts the count
again.

## Waiting for evidence
That only narrowed it: closer pauses still passed for starvation, and a box that really was starved *and* cut off
refused what it held. The mistake was to ask whether the box is starved, and refuse on the answer. No threshold can tell
pauses from starvation, since to the box they are the same thing. The question is whether it is cut off.

| option | verdict |
| --- | --- |
| Serve, and mark it stale. | That is what `TestBoxesThatRunInSnatchesServeNothingTooOld` failed on. |
| Ask the kernel whether the box was stopped or only waiting for a core. | Only reasoned about. A paused virtual machine is neither, and a starved box that is cut off would still refuse. |
| Wait until the box is no longer starved. | Only reasoned about. It cures pauses that end, and nothing else. |
| **Count silence in the box's own turns, and let the read wait for them.** | Chosen. |

A box's timers can mislead it, but its sockets can't: what was sent to it is there when it next runs. So after eight
turns, and 3 s, with no answer from any box that is fresh or ahead, a starved box knows as much as a healthy one does,
and serves what it has. The same goes for the holders of a version that it can't fetch. Mistaking pauses for starvation
now costs up to 2 s after the last one, and no refusal. `TestACutOffBoxServesWhatItHasHoweverItIsPaused` tries three
pauses, snatches of 40 ms, and stalls of 3 s; the old code fails it.

Reading that path again found two more ways for a pause to do harm. The gate counted a pause as time in its queue, and
refused those who had waited through it. And the questions about older versions made no allowance for the box's own lag,
which hadn't mattered while a starved box never asked them. `TestAStarvedBoxBehindACutServesTheNewestVersionInReach`
fails without that allowance. It also failed once in four runs with it, on a very busy machine. Two waits still had
none: that for a turn at searching, and the one after which a box is called silent. They have now, and it has not failed
since; which of them it was is not known.

## 120 boxes on 8 cores
`generate rush --seed 901 --objects 10000 --warmup 15s --duration 25s`, run under `taskset -c 0-7` on a quiet machine,
alternately. Unconfined, the old code and the lab take 13 cores.

| | failed, of 112,000 | p99 wait | hedges | the player's lateness |
| --- | --- | --- | --- | --- |
| before (88a4efc) | 25,916; 21,901; 26,027 | none: too many failed | 97,000 to 164,000 | 36 to 37 s |
| after (c68cdf2) | 0; 0; 0 | 16.2 s; 1.2 s; 51 ms | 41,000; 22,000; 3,800 | 14 s; 40 ms; 2 ms |

Part of that is [less CPU for each read](cpu.md). In the worst run the machine's host was also taking its cores away,
and the waits were still growing at the end. No run of either broke a promise.

## The queue that no timer waits in
The flood of all sites had no slack, and **failed on a busy machine**. Goodput must be 0.5 of capacity. Alone it was
0.56, 0.68 and 0.46, and with several floods side by side it failed four times in six. We guessed that each hop of an
admitted read queued behind the refusals.

Counting sockets every two seconds showed something else. In the first two seconds 7,000 riders piled up, nearly none
refused, and each opened a connection. In the bad runs one box's listening queue then stayed full to the end: a new
connection costs more than its share of the core could pay for, and every rider who gave up made room for another. The
gauge saw little of it, because Go runs a timer without looking at the sockets. But the kernel knows how long ago each
connection last got data, and that is how long its request has lain unread.

Each row is six floods side by side, each on its own core, with the test unchanged
(`go test -tags faults -run 'TestOverloadCosts/network' ./lab/faults`; some rows also logged sockets, and one was
profiled). The rows are not commits, except for the first and the last.

| in a lasting overload | goodput, as a share of capacity | riders who gave up |
| --- | --- | --- |
| as it was (6f49429), twice | 0.38 to 0.67 | 8 to 10,886 |
| refuse what has lain for 500 ms | 0.32 to 0.59 | 8 to 8,470 |
| for 200 ms, twice | 0.48 to 0.60 | 12 to 10,288 |
| and accept connections in eight goroutines | 0.31 to 0.49, and two answers were too old | 4,286 to 16,900 |
| instead, once one has lain for 600 ms, admit next to nothing for 200 ms | 0.42 to 0.79 | 0 to 11,633 |
| and count that as lag | 0.51 to 0.94 | 51 to 9,565 |
| the same, with 400, 400 and 300 ms | 0.32 to 0.72 | 0 to 11,544 |
| **and set a limit as soon as 64 have been read late** (eaf215f, and two builds before it), three times | **0.66 to 0.92** | **0 or 1** |
| and begin refusing at 128 | 0.75 to 0.85 | 0 or 1 |

What mattered was the onset: a box that never falls far behind never gets the connections. The last row is as good, but
would refuse reads that had only waited through a pause.

[An independent check](audits/earlier-audits.md#the-checks-of-eaf215f-and-bdffe1c) then found that the kept row did so too: a
box that was paused for 13 s shed 1,816 tries. A flood makes requests later by degrees, so one that is over 1.5 s late
while the box has no limit is now taken for a pause, and the sockets are not believed for 2 s (bdffe1c). Six floods on
that gave 0.72 to 0.85. That had a cost: a flood that began in a pause kept passing for one, and goodput was 0.29.

### A flood that begins in a pause

That is now a fault test of its own (`go test -tags faults -run AFloodThatBegins ./lab/faults`), which asks for 0.5. Six
to nine ran side by side, on three or four cores each.

| after a pause | goodput | riders who gave up |
| --- | --- | --- |
| Tell it from a flood by whether anything else was read meanwhile, and don't count the next 700 ms (7968249). | **0.43 to 0.60: failed 3 of 7** | 82 to 5,509 |
| The same, with 200 ms. | 0.46 to 0.55: failed 1 of 3 | 3 to 2,596 |
| Make no allowance, as in eaf215f. | 0.55 to 0.66 | 0 to 5 |
| **Set the limit at once, but let 4,096 wait instead of 512, for a second** (580f10a; 1a3de88). | 0.57 to 0.63; 0.51 to 0.64, in nine runs | 0 to 3 |

I had thought that the cure was to excuse the pause more exactly. But any delay in setting the limit lets in two seconds
of a flood, and the harm of the limit was never the queue, only its overflow. The slack over 0.5 is thin.

In the choked town, the box that is paused for 13 s still sheds nothing. But a pause is no longer always free. In
simulated time, an independent check saw none of 1,857 waiting misses shed at up to 300 ms each, and 392 at 2 s each; of
6,000, a third were shed however quick they were. A unit test's step, that a pause sets no limit, went with the old
rule. The two tests that replace it are less strict in just that way.

The answers that were too old came from a build that was thrown away (64 more with the eight goroutines and the draining
together), and their cause was not found. They suggest that a box whose sockets are far enough behind, while its timers
are not, can still take that for silence.

## What is left after refusing
That test went on failing, once with **0.31**. A flooded box is never idle, so its goodput is the CPU that refusing
leaves, over the cost of a read. In profiles of all six boxes a refusal cost about 40 µs, half of it in the kernel, and
refusals took 48% of the CPU. The collector took 14%. So whenever the machine was quick while capacity was measured, and
slower afterwards, almost nothing was left. Two things were wrong:

1. **A read was refused last,** at the gate, after its cookie, permission, version and form had been worked out. Now, in
   a lasting overload, the web frontend asks the gate first, about any read that is sure to meet it. The rule is the
   same.
2. **What was left went to hits and misses alike,** though a miss costs several times as much, and costs a second box
   too. Now a miss gives up its place for each read that found none. One in 32 does not, so that what has become popular
   still arrives; nor does a miss of one chunk, or of a patient client.

The queue was not at fault: it is served newest first, and next to nobody gave up. Nor do these riders try again.

Every run of `go test -tags faults -v -run AFloodThatBegins ./lab/faults`, on four cores, two at a time, while other
work came and went on the rest of the machine. Capacity, in reads a second, is in brackets. † was being profiled.
Only the last five runs had the exception for patient clients, of whom this test has none.

| | goodput, as a share of capacity |
| --- | --- |
| before (e589fdb) | 0.87 (553), 0.73 (560), 0.57† (626), 0.51† (642), **0.49** (626), 0.68 (639), 0.53 (632), **0.34** (776) |
| misses give way, but for one in 8 | 0.53† (761), 0.53† (758), 0.70 (615), **0.25** (884) |
| and the heap's aim is doubled while refusing; dropped | 0.67† (580), and 791 riders gave up |
| instead, refuse first | 0.52 (828), 0.61† (720), 0.70† (692) |
| **and one miss in 32** | 1.02† (584), 0.85 (662), 0.77 (662), 0.61 (794), 0.62 (758), 1.38 (556), 1.12 (612) |

The larger heap did halve the collector's share. But on a virtual machine memory is dear the first time that it is
touched: most boxes served a fifth as much for the ten seconds in which they grew, one of them from 133 MB to 202.
`TestOverloadCostsOnlyTimeOrRefusals` gave 0.88 for one site and 0.85 for all.

## Left open
- **The share still falls as the measured capacity rises,** since the kernel's part of a refusal stays the same. The
  last row has no run above 794, and the row before it had little slack at 828.
- While hits alone are more than a box can serve, large misses are nearly all refused. The S3 port, and reads with a
  query string or of a private bucket, are still refused last.
- `TestStrangersDoNotStopTheRiders/waiting_reads_outside_the_lane` **failed once** with this change, on four cores of a
  busy machine: 2% of the riders' requests failed, the first of each kind with EOF, and 1% may. Four more runs lost
  none, and four of the code before lost two in all. Its strangers' reads are of one chunk, which neither new step
  touches. The cause was [found later](strangers.md#the-2-that-were-lost).
- Only the express lane measures how long a request lay in its socket, and only on Linux. A flood over HTTP/2 alone is
  seen by the lag, as before.
- A starved box behind a cut that loses only what it sends still refuses: it hears others all the time, and can't tell a
  lost question from an unread answer.
- If every holder of a new version is silent for seconds on end, a healthy box takes them for paused, and serves the
  version before.
- A flood of one-chunk hits or of `HEAD`s passes no gate, though it is [now rationed](after-an-overload.md). One of TLS handshakes passes none. Nor do other boxes' requests, nor
  publishes.
- The 3 s rule for a stalled read has no test of its own.
