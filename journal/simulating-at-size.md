# Simulating 4,000 boxes

Each run on 4,000 real boxes found a new storm, and took hundreds of machines to find it. [The seeded simulation](simulation.md)
has at most nine boxes and no mesh, so it could show none. [lab/scale](../lab/scale) runs the production mesh, ledger, custody,
placement and read path of up to 4,000 boxes in one process, in simulated time, on the target's town with five trusted boxes, or the target's 40.

    go run ./lab/scale -boxes 4000 -scenario target -memory 50              the real run's publishes and faults, and a changing roster
    go run ./lab/scale -boxes 500 -scenario target -grow 10s -objects 2     the same, after the boxes have joined and taken a bulk load
    go run ./lab/scale -boxes 100 -fault 20s -after 20s                     a cut and its heal, in a quarter of a minute
    go run ./lab/scale -boxes 4000 -against 500 -scenario cut               8% of the boxes are cut off for 60 s
    go run ./lab/scale -boxes 500 -scenario long-cut -short-log             for 25 minutes, and then take snapshots
    go run ./lab/scale -boxes 4000 -against 500 -scenario dead              5% lose power for five minutes, a trusted one too
    go run ./lab/scale -boxes 4000 -against 500 -scenario restart           every box is killed, and starts 5 s later
    go run ./lab/scale -boxes 150 -readers 1 -scenario overload             over twice what they can carry, for 30 s
    go run ./lab/scale -boxes 500 -readers 1 -scenario cold                 the full rate on empty caches

It prints the waits for each 5 s, each group of boxes' work, and their messages by kind. It fails if a promise is broken, if the
usual p99 is late in coming back, if under 99% of publishes outside the fault are acknowledged in 1 s, or with `-against` if some group's mean work is over 1.5 times what it is in the smaller network.
`.ci/run` compares 1,000 boxes with 250. The old design fails that by 1.9 times, and this one passed at 1.35 and 1.31.

## How it is made

| option | result |
| --- | --- |
| Give the mesh an interface for TLS, and the ledger one for its files. | Only reasoned about. The old design could not then be measured as it was, and those packages were being rewritten at the time. |
| Patch Go and two of our packages as the simulation is built, as the soak does. | Chosen: [the patches](../lab/scale/patches.go). The product has no seam for it, so the same instrument runs on `eae78ba`. |
| Charge each box the real time that its code takes. | Shown as "host ms", but not charged. With 4,000 boxes taking turns nearly every access misses the caches, so it says as much about the host. |

- **CPU.** Each goroutine belongs to a box, and queues for that box's CPU whenever it wakes. Wake-ups, dials, handshakes, packets,
  bytes, records and requests have [fixed prices](../lab/scale/machine/machine.go). So a busy box's timers are late, its admission
  gate closes, and its peers doubt it. The prices are round guesses, but for a record's, which is a benchmark's 81 µs. A box with
  100 reads a second comes to 5.5% of a core, at 2 publishes a second and with small objects. A real one took 9%, at 50.
- **Links.** A write takes its turn on both boxes' links and both sites' uplinks. In a cut it is sent again with TCP's backoff.
  There is no congestion window and no loss, and so there are no lanes.
- **TLS** is three flights of the real size. The mesh's own checks of a certificate run, but no signature is verified.
- **Disks** are in memory, and never slow. Boxes share the catalogue's rows, the roster and objects' bytes wherever theirs are equal.
- **Time** moves in steps of 1 ms, so that several cores can share a step. A seed fixes the town and the requests, but not the schedule.
- **The load** is a sample. One box in eight has 10 reads a second, half of them for any object at all. There are 10 objects for each box,
  averaging 9 KB, and 2 publishes a second. Readers ask to be held for 27 s, and after a refusal try two site-mates. They don't hedge.
- **The promises.** Every byte is compared. Floor copies are counted on the disks at each acknowledgement and each removal. Every box's
  position is compared each second with what was acknowledged 10 s before, and two boxes at random are asked for each version then.
  A read's first box owes it the newest version that the box must have heard of and has a floor copy of in reach, on either side of a cut.
  It may refuse that only while it sheds load. (The runs below are from before the small side, or a reader's refusal, was judged.)

It is slow. 500 boxes take 1 to 2 s of a core for each simulated second, and 4 GB. 4,000 take 20 to 50 s, and 26 GB: a cut of 60 s
took 11 minutes on eight cores. That is about ten times the prototype, which had no ledger or repair. The mesh's tick is a fifth of it,
and the collector up to 45% when memory is short. Huge pages and a smaller heap took a third off. I had hoped for 500 boxes in well under a
minute, and on a busy machine they take one to three.

## The storm

    git checkout eae78ba && git checkout 2612fea -- lab/scale lab/overlay
    GOGC=150 GOMEMLIMIT=34GiB go run ./lab/scale -boxes 4000 -fault 30s -after 15s

I stopped that run 20 s into the cut, after 13 minutes, so it has no heal. The run of 500 had the instrument of `bae9fb1`.

| a cut-off box with readers, 5 to 20 s into the cut | boxes | messages/s | dials/s |
| --- | --: | --: | --: |
| `eae78ba`, in the prototype | 4,000 | 1,590 | 354 |
| `eae78ba` | 4,000 | 1,119 | 370 |
| `eae78ba` | 500 | 731 | 157 |
| `c7788ee` | 4,000 | 44 | 21 |
| `c7788ee` | 500 | 31 | 15 |

Among 4,000 that is a 25th of the messages and an 18th of the dials. [Cuts by site](cuts-by-site.md) and
[named holders](named-holders.md) are what changed.

**It does not show the waits after a heal.** On 400 real boxes the p99 then was 16 s at `eae78ba` and 1.2 s at `c7788ee`. Here, among 500, it is
40 ms and 37. The load is an 80th of the real one and the publishes a 25th, so little has piled up by the heal, and the catalogue is never
flushed. Take this instrument's word on work that grows, and a real run's on waits.

## What each fault costs now

Single runs at `1d4db6b`, with seed 1. **No promise was broken in any, and no live read or publish failed.** A read is live if its box and a copy are
on the larger side throughout. The calm p99 is 47 to 52 ms, since half the reads are cold. It is back when no later 5 s is over 1.5 times it.
That is lenient, because caches go on warming, but after each fault the p99 also fell below the calm figure itself.

| fault | boxes | worst p99 in it | p99 in the 5 s after | usual p99 back in | allowed |
| --- | --: | --: | --: | --: | --: |
| 8% cut off for 60 s | 500 | 128 ms | 37 ms | 0 s | 10 s |
| | 4,000 | 134 | 50 | 0 | 10 |
| 8% cut off for 150 s with the short log, and 44 snapshots | 500 | 130 | 31 | 0 | 60 |
| and 337 snapshots | 4,000 | 134 | 44 | 0 | 60 |
| 5% dead for five minutes | 500 | 110 | 37 | 0 | 10 |
| | 4,000 | 153 | 46 | 0 | 10 |
| every box restarts | 500 | | 669 | 5 | 10 |
| | 4,000 | | 691 | 5 | 10 |

**The cut of 25 minutes has not been run among 4,000,** where it would take two hours or more. `-scenario long-cut -short-log -fault 150s -after 60s` stood in
for it. That ends in snapshots of 40,000 records, a fifth of the target's, and comes before the large side has finished its repairs, so there is less to undo than after a real one.
Among 500 it was run whole at `c15b6e4`, and the p99 was back at once. A cut-off box with readers sent 52 messages and made 20 dials a second in the cut of 60 s.

Overload has [an entry of its own](after-an-overload.md). Empty caches are none here, with objects this small: at 100 reads a second on 500 boxes the worst p99 was 43 ms.

**Does a box's work grow?** This is its CPU among 4,000, over that among 500. Boxes are grouped by whether they are struck, have
readers or are trusted. Each mean is that of the group that grew most. In brackets are the figures of `c7788ee`, or `c15b6e4` for the dead boxes.

| | mean, in the fault | mean, 10 s after | the network's busiest box, in the fault | 10 s after |
| --- | --: | --: | --: | --: |
| calm | 1.28 (1.36) | | 1.33 (1.59) | |
| cut | 1.31 (1.28) | 1.50 (1.37) | 1.09 (1.25) | **1.79** (1.66) |
| cut with snapshots, of 150 s (100 s) | **1.58** (1.50) | **2.05** (1.76) | 1.49 (1.53) | **2.78** (2.24) |
| dead | **1.67** (1.75) | **2.21** (2.20) | **1.55** (1.70) | **1.66** (1.59) |
| restart | | **2.24** (1.53) | | **1.99** (1.59) |

So the aim of 1.5 now holds when calm and during a short cut, and **is missed** in the bold cells. The 10 s after a heal or a restart have got worse.
None is a storm: no box passed 13% of a core over any of those times. These runs charged 30 µs for a client's request and its answer, where the earlier ones,
and the simulation as it is now, charge 150. That makes the ratios of boxes with readers a little higher.

Two mechanisms that grew have been bounded:

- **Backup parents' notices.** The first box of an inner site is the backup parent of dozens, and sent 234 notices a second, four times its polls. I had blamed its children.
  It now sends at most 80 (a6c6cfa). Under steady publishing, a box below such a parent learns later that its own has stopped.
- **A stadium's gateway gossiped to every site-mate at every tick.** It now tells 48 a tick (1292e9b), so in a site of 150 a hint may be two seconds old.

What is left:

- **A box that returns must apply the names of every repair that it missed.** That was 6,019 copies among 4,000 and 810 among 500. **This grows with the catalogue,
  and not with the boxes:** with the same 40,000 objects on 500 (`-objects 80`), the row for dead boxes is 1.10, 1.05, 1.00 and 0.91. It is the price of naming holders in the ledger.
- **After a heal the small side's announcements reach every box,** which checks each signature. After the longer cut a trusted box sent 155 messages a second for them, and 132 answers to polls.
- **At a restart the trusted boxes make 58 handshakes a second,** against 25 among 500, and it was 36 in a run a few commits earlier. Each site's first box asks them all
  when it finds no parent, which is the likely cause. I did not trace the rise.
- **The busiest box after a cut or a restart is the first of its site, or a trusted one.** In a small site it would also be the gateway to hundreds of others, which all dial it. That is a guess.

The real time that a box's code took grew more, but these runs shared their cores, so that says little.

Left as they are: a cut-off box with readers makes 20 dials a second for as long as the cut lasts, and one without makes 7. While any
boxes are dead, every other makes 2.

## What breaks first at 40,000

This is reasoned from the figures above, and was not run.

1. **Repair, if the catalogue grows with the network.** Every box applies each new holder's name, so the whole network makes only about 50 copies a
   second that can wait. 5% of 4,000 boxes with 10 objects each took 210 s. With the target's 50 objects each, 5% of 40,000 is 300,000 copies and 100 minutes.
   Last copies are not held to that rate, and after a cut their announcements go to every box, which for 10 s is already four to seven times the bytes of the ledger itself.
2. **Far reads.** A site of six boxes has about 860 connections for 5,000 sites, so most far misses would begin with a handshake.
3. **What each box does over the whole roster or catalogue:** the plan, the copysets, the search for things to prefetch, and a snapshot.

The ledger's tree gains a level, and a cut-off box's messages and dials rose only from 31 and 15 to 44 and 21 over eight times the boxes.

## What went wrong on the way

- The first hook made a goroutine sleep for its CPU in the middle of a `select`. Growing its stack there takes the channels' locks in
  the wrong order, and a run now and then stopped for good. It now sleeps once the operation is over.
- Boxes first shared the catalogue as one tree that is copied on write. Then holders' names went into the records, a repair touched every leaf,
  and 4,000 boxes ran out of memory 50 s into a cut. Now each keeps only its latest changes, and they meet at states picked by content.
- Every disk first had 27 times its share of the floor, as at the target. A small network then held most of the catalogue in each site, and
  stopped missing, which made a large one look worse than it is. A disk now has room for the same share of the catalogue at any size.
- A refusal first cost half of what an answer does, and any number of requests could queue ahead of other boxes' packets. An overload then put boxes
  over 10 s behind with the ledger. I made a refusal cost a fifth, and let only 128 requests queue.
  That changed the model after a failure, and [has been undone](after-an-overload.md#refusals-can-take-the-whole-cpu).
- The short log silently stopped being trimmed when the ledger began to flush less often. The report says how many snapshots were taken: look at it.
- Two things in the product showed only as the simulation's own cost, and were mended: placement's empty queue of changes took a megabyte, and
  the mesh went through every site's round trip twice a second.
