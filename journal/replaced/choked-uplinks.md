# When readers choke an uplink

*The rules below have since been [rebuilt as one](../old-or-wait.md). The scenarios that they answer are still its tests.*

## The problem
Our generator gives each uplink half as much again as its readers need, so no benchmark had ever filled one with starts.
[A second generator](another-town.md) takes no such care:

    lab/workloads/town.py choked --seed 11 --rate 1700 --thin-mbit 50 --zipf 0.7 --large 0.1 --spare 0.15 --seconds 70

Three of its sites have four boxes behind 50 Mbit/s, and while they are cold their readers want about as much as that
carries. Two of them collapsed, and never recovered. The p99 of the whole network was 25 s, reads failed, and **the
promise of visibility was broken**: holders seemed silent, so older versions were served, marked stale. Custody took
boxes for dead, and made 311 needless copies.

A log of every request showed why. Each of those sites needed about 300 MB, and took 100 MB more that it already had. It
also made 15,000 requests that it gave up on, whose answers may have crossed all the same. Every remedy that we had for
a late answer was to ask again: a hedge after 400 ms of silence, which no budget limits; going round a lead after
600 ms; a shortcut. Each made the next answer later.

## What was tried
One run each, two or three at a time on a shared machine. The second workload is the same at `--rate 2500`.

| | p99 | failed | violations | hedges | at 2,500: p99 | failed | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it was | 25 s, 23 s | 335, 111 | 21, 4 | 34,891, 27,137 | 31 s | 1,104 | 4 |
| excuse other sites' silence by eight times the uplink's queue | 1.2 s, 0.87 s | 0 | 0 | 3,251, 3,235 | | | |
| and a running lead's lateness; and no shortcuts or pulls meanwhile | 95, 105 ms | 0 | 0 | 985, 1,037 | 195 ms | 0 | 0 |
| **the same, going by the whole delay and not the queue** (kept) | 94, 417† ms | 0 | 0 | 918, 3,467† | 577† ms | 0 | 0 |
| nginx | a failure | 1,190 | 0 | | a failure | 16,050 | 21 |

† Every site stalled together in the last ten seconds, while other work was starting on the machine.

A fifth pair of runs, of the first two rows, was spoiled: four networks at once saturated the cores, and every read was
late.

The last row came from writing the test. The pacer's queue leaves out what a box's own starts add, rightly, since that
is not others' congestion. But then a box that chokes the link by itself sees no queue: 600 reads took 1,009 turns on
the link with no excuse, 804 with the queue, and 604 with the whole delay. On real processes the two are level.

[An independent check](../audits/earlier-audits.md#the-checks-of-eaf215f-and-bdffe1c) then found a path that had no excuse. Before
it starts on a large version whose predecessor is at hand, a box asks whether the rest is in reach, and gave that
question one second. It queued behind the starts, and the old version was served. Questions now get the same excuse,
judged when their time is up.

## Not done
Holding starts back to the link's speed was only reasoned about. It would move the queue into the box, where it could be
ordered, but the speed is the thing that can't be measured on a full link.

An uplink that is asked for far more than it carries still has no good answer. With
`--sites 7 --rate 3000 --zipf 0.6 --seconds 60`, waits behind it reached 20 s and 22 reads failed, with no promise
broken. nginx failed 16,952. The excuse is at most 10 s, so beyond that an older version can still be served.

The cost: while its uplink is choked, a box takes longer to turn from a holder that really has stopped. With a standing
queue of 1.3 s and a cut as well, the check waited 20 s for an old version that was on the box.
