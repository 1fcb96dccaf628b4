# The ten seconds after a heal

*The rules below have since been [rebuilt as one](../old-or-wait.md). The scenarios that they answer are still its tests.*

## The problem
In [a run of 4,000 boxes](../scale.md#4000-boxes-at-a-twentieth-of-the-rate), one box served an old version 10.2 s
after a cut had healed. Its machine was 96% busy, and it had 843 suspects.

**My first guess was wrong.** I wrote that it must have taken slow dials for silent holders, and began to design a cure
for that. Then I read that box's own rows in the record. From the heal to the end it never gave an answer that wasn't
marked stale, even for bytes on its own disk, and never a version from after the cut began. Two of its site-mates had
been fresh for 3 s. So it had not fallen back at all: its *ledger* was still behind. Why, the record doesn't say. The
code showed a way: one pull of entries ran at a time, and one that was stuck on a far link kept the box from taking them
from a site-mate.

There was no machine time to repeat that run, so I made a smaller one that is harder in this one respect. It has 500
boxes in 76 sites on one machine of 32 cores, with 300 objects that change around the cut, read 300 times a second.

    tidewater-lab generate target --boxes 500 --machines 25 --shrink 20 --rate 2500 --publishes 50 --objects 20000 --out w
    lab/workloads/heal.py add w
    tidewater-lab run w --system tidewater --out run && lab/workloads/heal.py margin run

Left alone, the old build gave its last stale answer in the third second after the heal. So from the first second of the
cut, for 40 s, each of the six sites behind it was held to one core with `taskset`, beside some busy loops.

| busy loops beside each site | build | last stale answer, by the second after the heal in which its read began | the lab's verdict |
| --- | --- | --- | --- |
| 1 to 12 | before (499bf99) | 3 | passed |
| 1 to 12 | first cure (95fd184) | 4 | passed |
| 4 to 50 | before | 2, and **10** | passed: those two were the newest version, marked |
| 4 to 50 | first cure; the same with 3c103b1 | none after the heal, in both | passed |

Each is one run. **None of them broke the promise, so the failure itself has been repeated only in simulated time.** But
a throwaway log of every fallback showed a second way to break it. Hunts that began in the cut lasted up to 27 s, and
ended by reporting every holder out of reach, though most had been heard from since. A read that joined such a hunt took
its verdict. Fresh boxes fell back as late as 17 s after the heal, though only for reads that had begun earlier, or
whose clients had left.

## A box that knows that it is behind
Only a starved box used to wait for the ledger, and this one was merely slow.

| option | verdict |
| --- | --- |
| Lower the bar for *starved*. | Only reasoned about. This box's lag was 15 ms when it was sampled. |
| Wait for a while after any sign of a heal. | Only reasoned about. Among 4,000 boxes something is always coming back. |
| Treat a position that another box reports like one that a client has seen: wait 700 ms, then refuse (b5c6f63). | An independent check broke it three ways, below. |
| The same, but only for a position that can be had, and wait 6 s (75e42c4, 9e096c4). | It [failed the closing check](../audits/closing-audit.md): in 4 simulated seeds of 1,500, a box restarted on a lossy link, took longer than that, and refused what it held. |
| The same, but serve old versions while a snapshot is on its way. | Only reasoned about. That was the 4,000-box run's other violation. |
| Wait 40 s (3b4aef5). | Those seeds and 2,500 more passed, and then 2 fresh ones of 3,200 failed. A restarted box lost its question for a snapshot, and held a read until the client left, at 15 s. |
| And put a lost question again. | Not committed. It cured one of those two, but 2 of 6,000 still failed, and it kept a cut-off box waiting longer. |
| **Wait 40 s, but only 5 if the read began within 8 s of a start or a pause** (328b49a). | Chosen. Every failure had begun at such a moment, when the newest version isn't yet owed. Those seeds pass. |

A box that has just been told of entries is not cut off from them. So it needs no measure of its own health. Besides, a
site-mate's entries no longer wait for a far pull, and the scout no longer picks itself as the site-mate to ask, which
it did one time in three in a site of three.

The check's three ways all turned a cut-off box that should serve old versions into one that refused everything:

| | before | now |
| --- | --- | --- |
| The log has left the box behind, and nobody on its side can seal a snapshot. | 100 reads of 100 refused | A box that answers a pull with nothing usable is not believed again. After a snapshot is refused, no ordinary box is. |
| A stolen site-mate claims to be ahead. | 100 of 100 | The same. If it never answers the pull, it is believed for 30 s. |
| A link comes up for a moment, and fails again before the pull. | refusals for 5 s, in 7 tries of 10 | Reads wait those 5 s. |

**Left:** a snapshot that is stuck for longer still holds later reads, for up to 40 s, so a client should be ready to go
to another box. And a thief that never answers a pull, and tells the truth every 25 s, had 79 reads of 100 refused at a
cut-off neighbour. No answer is wrong.

## Silence has a date
An unanswered question says that a holder was out of reach when it was *put*. We had dated it by when we gave up, and
believed it until the mesh forgave the box, which for a stranger could be 7.4 s more. That left under 2 s of the ten for
links to recover, and nothing for a long hunt.

| option | verdict |
| --- | --- |
| Forget all silence when the lease returns. | Only reasoned about. The larger side of a cut never loses its lease. |
| Never remember it. | Every read behind a cut would wait a second or more. |
| Before an older version is served, the read asks again any holder whose silence is over 5 s old (95fd184). | The check found that clients who give up at 800 ms were served 39 times in 600, since a question that is called off proves nothing. It also missed floors that had moved, and refusals. |
| Every search asks too, and follows pointers; the question outlives the read; and at 2.5 s it is put again in the background (3c103b1). | 600 of 600. But it failed the closing check too, below. |
| **The same, but asked once the hunt is over, before any refusal or older version** (3b4aef5). | Chosen. |

The mesh's own failed dials count as questions when neither the box nor its uplink is lagging, so that a small network,
which probes every suspect, waits no more than it did. A read whose client had left could also fall back, because its
questions failed at once. It is now refused.

A search runs while its read holds a place at the [gate](../overload.md). On a box that ran for 40 ms in every 1,240, a few
reads that waited on silence filled the gate, and the rest were shed as a flood:
`TestACutOffBoxServesWhatItHasHoweverItIsPaused` failed two times in three. With the question moved outside the gate it
still failed one time in ten. The gate had been counting those stalls as time spent waiting, and now doesn't unless it
is shedding already (b4c8d40). Then 24 runs of 24 passed. In the flood, that build's goodput was 0.56 to 0.73, beside
0.64 to 0.73 for 499bf99 (four runs each, side by side). I had run neither that test nor the simulation before the
check, and should have.

**The cost.** In a large network, the first read after a lull waits a second for an old version. Behind a cut *and* a
choked uplink, such reads waited 7 to 39 s in simulated time (on 3c103b1), where they had waited 2 to 34.

## Not cured
Boxes with a fiftieth of a core keep their readers waiting up to 30 s, before and after. With all 500 boxes held to ten
cores, where they need about twelve, the old build's boxes lost the ledger and had not recovered when the load ended. No
answer was too old, but 622 publishes failed. I did not repeat that on the new build.
