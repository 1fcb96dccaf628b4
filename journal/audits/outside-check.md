# The outside check

Runs of [lab/promises](../../lab/promises/README.md) against [the list of promises](../../lab/promises/PROMISES.md), by someone who
wrote none of the product. Every run is here, failures included. Each had four cores.

## Before the fixes: `c26a92f`

| seed | size | reads | writes | verdict |
| --- | --- | --: | --: | --- |
| 5333 | 6x3, without the newer clients and faults | 371,020 | 5,002 | **Broken.** No byte was lost or wrong. |
| 9444 | 50x2 with 7 trusted boxes, likewise | 282,818 | 4,560 | **Broken,** only by 2 reads that got 200 and then a part (P10). Signed freshness held. |
| 11 | 7x2, the newer faults only | 88,871 | 2,125 | **Broken,** by five known bugs, which shows that the newer rules can fail on real boxes. |

- **New, in seed 5333.** A trusted box made a snapshot for two others, and then lost its disk. It stayed at position 0 for 156 s, 140 of them with no
  fault in force. It refused every request, and 450 versions stayed on two copies (P15, P19, P27). The others went on offering it its own
  snapshot, whose pages it asked only of their maker.
- Known, in seed 5333: 21 reads got 200 and then a part, long into a cut (P10). Two boxes with clocks 40 s fast served 12 reads on links that had expired (P31).
- Known, in seed 11: retention released versions that its rule keeps (P3), a header stopped the voters (P20), a fallback stood in for a new page (P25),
  an expiry tore a release (P37), and a third of an origin's file was published (P41).

## With the fixes

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `bd0a76c` | 2718 | 7x2, the newer faults, cuts and blackouts | 202,271 | 4,885 | **Broken:** a hung disk, below. Also 5 answers that stopped short (P10), and 13 refusals past a release (P16). |
| `66085a0` | 2718 | 5x2, syncs that hang | 60,231 | 1,562 | Held. |
| `66085a0` | 2719 | 5x2, the leader's disk made to hang wholly | 37,840 | 1,031 | Held. |
| `f24b7e3` | 2720 | 7x2, the same after a forced recovery | 44,656 | 1,287 | Held. |
| `b68c08a` | 22262 | 6x3, the older faults but for old disks | 272,057 | 6,480 | **Held,** every rule. |
| `b68c08a` | 19448 | 7x2, the newer faults | 387,365 | 8,423 | **Broken:** 4 refusals (P16), by [cookie-hides-old-version](../bugs/cookie-hides-old-version.md). |
| `86d4808` | 20913 | 50x2 with 7 trusted boxes; only two minutes of cuts and wipes | 70,065 | 1,633 | **Held.** |

- **Not explained.** In the first, the leader's reads, writes and syncs were held for 102 s. From 22 s on it answered no request at all, not even with a 401,
  and 2,817 reads waited 30 s (P9). Its copies were made again, and publishing went on. Two replays on later builds did not show it, and no cause was
  found, so it may still be there. The check now keeps such a box's stacks.
- The first also had two false alarms, both the check's own, and now mended. It wanted publishes while two old disks rightly waited for a third box, and answers from retired boxes.
- No run lost a saved byte, gave a wrong one, or took a client back.

## The fault check's stricter judge

[Its new rules](../bugs/blind-judges.md) were run on builds from `b2b2441` to `283cfdf`: CI's part of the fault check three times, with seed 1;
`TestAThiefStopsNoRepairAndHidesNoCopy` eighteen times more; the test of services twice; and `TestSoakWithBuckets` and `TestALongTheft` with seeds 7 and 21.
They found no violation.

Three runs of that test failed by its older rules, of the 13 from `66085a0` to `283cfdf`. Each time a box in a third site refused, after 8.6 s, a version
that had honest copies in reach. It had waited on the thief until its read's deadline, which was new.
Six more at `3e48299` passed, with the cause still there. So did all eight at `1132891`, which searches sooner, though one read in a third site still took 7.1 s.
