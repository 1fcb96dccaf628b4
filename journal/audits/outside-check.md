# The outside check

Runs of [lab/promises](../../lab/promises/README.md) against [the list of promises](../../lab/promises/PROMISES.md), by someone who
wrote none of the product. Every run is here, failures included. Each had four cores, unless it says otherwise.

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

## With services, quotas, commands, lopsided cuts and a theft

Each seed was drawn at random, and run once. The first three runs are of the check as it was. The rest have the rules from `purged` to `set-aside`.
Those of 6x3 had three cores, but for 24655, and that of 50x4 had seven.

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `97af6d3` | 86581 | 6x3, all the older faults | 676,794 | 11,568 | **Broken:** 2 refusals (P16), by [cookie-hides-old-version](../bugs/cookie-hides-old-version.md), and 16 of publishes (P40), by [three-voters-and-a-restart](../bugs/three-voters-and-a-restart.md). |
| `97af6d3` | 6037 | 50x2 with 7 trusted boxes, likewise | 606,391 | 10,838 | **Broken:** 4 refusals (P16), by [release-hides-old-version](../bugs/release-hides-old-version.md). |
| `97af6d3` | 28477 | 6x3, by the check's first edition | 283,181 | 4,239 | Held. |
| `97af6d3` | 82198 | 5x2, a trial of the new rules, on cores that it shared | 43,890 | 2,420 | **Broken:** 3 calls refused while their service was compiled (P43), on a starved machine. |
| `97af6d3` | 24655 | 6x3, the new faults, cuts and wipes | 290,987 | 5,711 | **Held,** every rule. |
| `6bcf9ad` | 76322 | 50x4 with 7 trusted boxes and relays; no lopsided cuts or full disks | 342,829 | 7,643 | **Broken:** 11 refusals past a release (P16), and 1 in a new cut, below. |
| `b9fdc13` | 96269 | 6x3 with relays, old and new faults | 429,474 | 8,789 | **Broken:** 3 refusals past a release (P16). |
| `b9fdc13` | 55302 | 50x2 with 7 trusted boxes; the new faults, cuts and recoveries | 261,198 | 5,906 | **Broken:** 8 reads behind a one-way cut (P16), below. |
| `b9fdc13` | 46528 | 50x2 with 7 trusted boxes, on seven cores; only lopsided cuts | 90,901 | 2,025 | **Broken:** 6 more such reads. |

- **New, in seed 55302.** Ten sites could hear the rest, and not be heard. In the first 11 s, 8 reads there waited 8.6 s. Four were then refused, and four got
  an older version, marked stale, though the one that was owed was on a floor on their own side. The cores often had no idle time. Seed 46528 showed it again
  with time to spare, in one of its two such cuts, and once the version was on the box's own disk. The cause has not been traced.
- **Not explained, in seed 76322.** One read was refused after 8.6 s, with an old version in reach. A cut was 3 s old, half of its site had just been paused,
  and the cores had no idle time.
- **New, by a script.** A heal still spliced an S3 download at `97af6d3` (P38) if a second began from the same address, or the box restarted, or its parts were
  under 5 MiB. `joined` is the rule for that, and no random run met it.
- Seed 82198 also had three kinds of false alarm, all the new rules' own, and mended. They took a release of the newest version for no deletion,
  a watch that had moved on for its first box's answer, and a retired box for one that owes calls.
- Both causes in seed 86581 are inferred, from the record and the logs.

**The verdict on each promise,** over these runs. P16 and P40 were broken, and P38 by the script. P43 was late once, on a starved machine.
P10, P12 and P14 were broken only in the three ways that no system can avoid. P4, P29, P30, P49, P51, P52, P56, P59 and P60 are not checked.
All the others held, as far as [the list](../../lab/promises/PROMISES.md) says that they are checked. No run lost a saved byte, gave a wrong one, or took back a client that remembers.

### Seed 46528 again

It was replayed to test [a fix](../bugs/mute-cut-refuses-old-version.md), by that fix's author, on cores that other tests shared.

| build | verdict |
| --- | --- |
| a first form of the fix | **Broken:** 1 read behind a one-way cut (P16), and 1 S3 download whose ranges were not of its HEAD's version (P38). A second HEAD had come from its address after a heal. |
| `82a474e` | **Broken:** the fix stopped ten boxes. `2bcbf01` mends that. |
| `2bcbf01` | **Broken:** 5 reads behind a one-way cut (P16), and 1 answer that stopped short, where it could have been refused (P10). |

Seed 76322 was not replayed. Other reads at that site took up to 8.2 s then, which fits the same cause, but doesn't show it.

### A check of three changes to the judge

Commit `5c41edb` gave the judge three new excuses. Someone who didn't write them held them against the list of promises.

- **No deadline for a repair while a disk is full: too wide.** P27 asks only for room, and one full disk anywhere was enough. Now the boxes
  in reach that are not full must be unable to make a floor.
- **A release counts as a possible deletion: too wide.** Only a release of the newest version makes one (P26). An unanswered release of any older version
  excused a fallback or a missing file for the rest of the run. Now it must be of the version in question, or a later one.
- **Puts that nobody waits for are exempt from `recovers`: sound.** They have no answer to judge, and every other put is still held to P40.
  But `unawaited` wants them published only with no box down, no cut and no disk full. So during a fault, P57 is checked only for their order.

The first two each have a planted violation that the judge missed, and now finds. The records of seeds 24655, 96269, 55302 and 82198 have as many violations by the narrower rules as by the wider.

### A check of those two tightenings

Someone who didn't write commit `86e3c1f5` read it, and judged eleven more planted records with it and without. **Both are sound, and stricter than what they replace.**
Each only adds a condition to an excuse, so neither can pass a record that failed before. Each one's planted violation is missed without it, and found with it.
A late repair is still excused when no three boxes have room, and a fallback after a release of the newest version, as they should be.

Both excuses are still a little wider than the promises. A full box is not counted towards the floor even if it already has the copy, so a late repair passes
if only one or two boxes have room, though one would do. And an unanswered release of the version in question passes for a deletion even if a newer one had been acknowledged before it was sent.

## After the last fixes

By another tester, who wrote none of the product or the check. Each seed was drawn at random, and run once. The cores were shared, and but for seed 8911 they had no idle time for 136 to 192 s of each run.

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `b0432b0` | 8911 | 6x3, by the check's first edition, on three cores | 439,726 | 6,217 | **Held.** |
| `b0432b0` | 32062 | 6x3, all the faults | 803,391 | 15,685 | **Broken:** 7 refusals (P16), by three open bugs, below. Also 19 false alarms. |
| `cba708b` | 39991 | 50x2 with 7 trusted boxes, on five cores; 17 of the 23 kinds of fault | 437,409 | 9,536 | **Held.** No publish got a 507 for want of room, so P54 was not tried. |
| `cba708b` | 6393 | 6x3 with relays, on three cores; 11 of the 23 | 336,871 | 6,614 | **Broken:** 5 refusals (P16), by [release-hides-old-version](../bugs/release-hides-old-version.md). |

No run lost a saved byte, gave a wrong one, spliced a download, or took back a client that remembers. No new bug was found. Fixes that came after `cba708b`,
to curl's cookies, fetches from origins and waiting writes, were in none of these runs.

- **Seed 32062.** One refusal was [past a release](../bugs/release-hides-old-version.md). One came after 8.1 s, two seconds into [a one-way cut](../bugs/mute-cut-refuses-old-version.md), on a starved machine.
  Five were of clients with [full cookies](../bugs/cookie-hides-old-version.md), after a forced recovery. Numbers are longer then, so by the code a cookie lists 40 names, and not about 60.
  The last two causes are inferred from the record.
- **The false alarms are the judge's, and not mended.** An S3 upload was completed at a box that could not hear, and left files on 17 boxes. It was tried again, and published from three new files.
  The judge knows a copy by its bytes, so it took the failed try's files for the version's. The version's own were all beyond the next cut, and the 19 reads rightly got the one before, marked stale.
  `uploadedTwice` allows for this only in a deploy. The same mistake could hide a short floor while such files last.
- **[The guard against splices](../bugs/s3-guard-refuses-a-reader.md)** refused none of 55,821 ordinary S3 `GET`s in the last three runs. But no rule judges the refusal of a download in parts, so those were counted by hand.
  Of 575, 119 were refused a part when their version was no longer the newest, and 26 while it still was. Of those 26, 18 came within a minute of an unfinished download of an older version, from the same address at the same box,
  which is that open bug. Six came just after the box's restart, and two in a new cut. The record lacks these refusals' words, so their causes are inferred.

## The fault check's stricter judge

[Its new rules](../bugs/blind-judges.md) were run on builds from `b2b2441` to `283cfdf`: CI's part of the fault check three times, with seed 1;
`TestAThiefStopsNoRepairAndHidesNoCopy` eighteen times more; the test of services twice; and `TestSoakWithBuckets` and `TestALongTheft` with seeds 7 and 21.
They found no violation.

Three runs of that test failed by its older rules, of the 13 from `66085a0` to `283cfdf`. Each time a box in a third site refused, after 8.6 s, a version
that had honest copies in reach. It had waited on the thief until its read's deadline, which was new.
Six more at `3e48299` passed, with the cause still there. So did all eight at `1132891`, which searches sooner, though one read in a third site still took 7.1 s.

## With narrower excuses, and an opening

By a third tester, who wrote none of the product, and changed the check in `73e15a2c`. Each seed was drawn at random, and run once.
The first two runs were recorded before that change. Their verdicts are the newer judge's.

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `bfbcca63` | 83629 | 6x3, all the older faults, on three cores | 844,426 | 17,515 | **Broken:** 1,886 reads hung with their box's disk (P9), 3 spliced downloads (P38), and 8 refusals (P16). |
| `bfbcca63` | 2642 | 50x2 with 7 trusted boxes, for 17 minutes of those faults | 526,165 | 12,972 | **Broken:** 1,320 such reads (P9), 2 answers that stopped short (P10) and 1 spliced download (P38). Also some 1,540 missed deadlines on a starved machine. |
| `bfbcca63` | 37692 | 5x2, a trial of the new rules, on cores that it shared | 49,607 | 2,441 | **Broken:** 2 spliced downloads, and 3 parts refused by the guard (P38). |
| `b346af1f` | 19911 | 6x3, by the check's first edition, on three cores | 336,044 | 4,717 | **Held.** |
| `b346af1f` | 21049 | 6x3 with relays; the opening, and 13 other kinds of fault | 532,629 | 10,744 | **Broken:** 5 parts refused by the guard (P38). |
| `99d80773` | 25893 | 50x2 with 7 trusted boxes, on seven cores; the opening, and 13 other kinds | 587,495 | 13,709 | **Broken:** 2 parts refused by the guard (P38), and 2 refusals of a full cookie (P16). |
| `fcdf093f` | 59449 | 7x2 with relays, on seven cores; 11 kinds, and no opening | 304,230 | 6,202 | **Broken:** 2 parts refused by the guard (P38), and 5 refusals past a release (P16). |

No run lost a saved byte, gave a wrong one in any one answer, or took back a client that remembers. Relays came from `TIDEWATER_WARM_PEERS=4`. There was no run of 50x4, for want of memory.

- **New: [a hung disk held up every read that was lent a record](../bugs/hung-disk-hangs-lent-reads.md).** The stacks of seed 2642 show it. In seed 83629 the box kept none, so there it is inferred.
  Its script passes at `99d80773`, and no read hung in the last two runs.
- **New: [a restart spliced a download](../bugs/s3-restart-and-longer-version-splices.md).** The judge had excused every splice near a publish. Without that excuse, seeds 32062 and 39991 above have 3 and 1, so
  **it was wrong to say that those runs spliced no download.** Three of the four followed a restart. The other did not, and its order of requests was refused when it was tried at `bfbcca63`.
  At `99d80773` the script still gets one wrong file of its four: after another client's `HEAD`.
- **New: [a far box sent only a clip's start](../bugs/far-box-sends-a-part.md),** long after its holders had stopped. Its script passes at `fcdf093f`.
- **Known.** The refusals are by [the guard against splices](../bugs/s3-guard-refuses-a-reader.md), which says so in its words; [past a release](../bugs/release-hides-old-version.md); and of
  [full cookies](../bugs/cookie-hides-old-version.md), 2 in seed 83629 and 2 in 25893. That last cause is inferred: each client had seen 55 to 67 names that were newer than a version after the one it was owed.
- **Not traced.** Seed 2642's missed deadlines came in three minutes around a heal, while the trial of seed 37692 and another run shared its cores. Syncs took seconds then, and the check itself could not always run.
  One more was a call refused while its service was compiled. Seed 25893 played the same episode on cores with time to spare, and missed none.

**The verdict on each promise.** P9, P10, P16 and P38 were broken. P15, P19, P24, P43, P47 and P57 were late only on that starved machine. P12 and P14 were broken only as no system can avoid.
P4, P29, P30, P49, P52, P56, P59 and P60 have rules for the first time, and held, as far as [the list](../../lab/promises/PROMISES.md) says that they are checked. The opening was played three times, so five
of those rest on few trials: 36 traced publishes, and three each of floods, silences, rescues and demands. P51 is still not checked. All the others held.

### What changed in the judge

[An independent check](changed-tests-tools.md#the-outside-checks-judge) found two cases in which these changes blamed less than they should. [Both are mended](#the-judge-made-strict-again). Each narrowing has a planted violation that the older judge misses.

| before | now |
| --- | --- |
| A copy was known by its bytes. A failed try's files counted as the version's, and a file that was deployed twice was owed to nobody. | Files are told apart by their upload. Each published upload must have its own floor, and a failed try's files must go. This change also blames less: the false alarms of seed 32062 are gone, and 15 like them in seed 2642. |
| A publish might count a copy that had rotted before it began. | Only one that the check destroyed meanwhile. |
| A release that went unanswered freed its version from every rule. | Not if the version is still listed in the end. |
| Any splice over S3 near a publish was excused, and for the rest of the run if that publish had no acknowledgement. | None is. But an S3 download that is all of one version now passes, though that is not its `HEAD`'s. |
| No refusal of a download in parts was judged. | Each request is a read like any other. A part may be refused only if its box may have heard of a later version. |
| A refusal was excused past any deletion that had a version after it. | Only if the box may have heard of that version. Seed 6393 has 11 refusals past a release by the newer judge, and not 5. |
| A running box might hang up without a word, if no version was owed. | It may not. |
| Any 4xx was a good answer to a put in a calm network. | Only a 412 to a condition is, and a 507 has its own rule. Older records have `put`'s 507 as 400, and so get false alarms from this. |
| A full box that had the copy didn't count towards a repair's floor. | It does. |
| An unanswered release passed for a deletion though its version had been replaced. | It doesn't. |

## The judge made strict again

By a fourth tester, who wrote none of the product. Each row has a planted violation that the judge missed before, and now finds.

| before | now |
| --- | --- |
| An S3 download passed if it was all of any one version. | It must be its `HEAD`'s, or a later one that was published during the download or in the 10 s before it. That one allowance is left from `73e15a2c`. |
| Of a put's tries, the one whose files lasted longest was taken for the published one. A release could hide a refusal, and a failed try's files a loss. | It is the last try, by the tickets in the files' names, unless a file has the version's number. In the 65 puts of six records that were tried again, no earlier try was the one that stayed. |
| A deploy that sent a file again could count an earlier release's copies as its own. | It can't. |
| `bounded` passed a rider who was turned out before the headers, and a box whose memory could not be read. | It fails both. |

The records of seeds 32062, 2642, 25893, 83629, 21049, 59449 and 55302 were judged again. Every rule has the same counts as before, so the false alarms on retried uploads have not come back.

### A check of that

Someone who didn't write commit `058bbcfc` judged 15 planted records with it, with the judge before it, and with the one before `73e15a2c`.
**It is stricter in all four rows, but passes two records that the judge before it failed.** Its eight new plants are missed without it, and it finds every older one.
The record of seed 25846 has the same counts by both.

- **An S3 download with its `HEAD`'s bytes, whose ranges gave a later number,** passed `joined`. On real boxes `exact` would have failed those ranges. It now fails both.
- **A put that is published by its first try, with two copies, and is then sent again whole,** passes if it is released and the second try's files go first.
  That is the mirror image of the case that the commit mends, and the record can't tell them apart. It takes two bugs at once, and is left. With no release it fails.
- The allowance for a later version was wider than its row says: a publish that was never acknowledged counted as recent for ever. It now counts until it is first read.
- It can blame too much. If two tries have the same ticket, and a paused holder writes the failed one's first file last, that try is taken for the version. No run has met this.

## With a thief who says that there is no news

By a fifth tester, who wrote none of the product. Each seed was drawn at random, but for the two trials', and run once. The last four runs have the new rules.

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `ef19d329` | 25846 | 50x2 with 7 trusted boxes, on five cores; all but a hung disk and old disks alone | 701,047 | 16,574 | **Broken:** 2 refusals of a full cookie (P16), and 2 parts refused by the guard (P38). |
| `ef19d329` | 3005 | 6x3, on three cores; stopped after 16 minutes for want of disk | 520,973 | 10,423 | **Broken:** 3 parts refused by the guard. Nothing was read back. |
| `ef19d329` | 43929 | 5x3, by the check's first edition; stopped after 4 minutes, likewise | | | Not judged. |
| `ef19d329` | 70411 | 5x3, a trial of the new rules, on cores that it shared | 22,573 | 1,339 | **Broken:** both new bugs, below. Also 1 splice across boxes, 3 parts refused by the guard, and 1 refusal past a release. |
| `a60f21c2` | 76515 | 5x3, by the check's first edition, on three cores | 233,017 | 3,225 | **Broken:** 5 refusals past a release (P16). |
| `a60f21c2` | 39457 | 6x3 with relays, on five cores; the opening, and 11 other kinds | 401,911 | 8,284 | **Broken:** 16 waits refused (P58), 9 splices across boxes, 31 parts refused by the guard, and 2 refusals of a full cookie. |
| `929ce1b0` | 91862 | 6x3, on three cores; the opening, and 14 other kinds | 613,531 | 12,819 | **Broken:** 6 splices across boxes, 44 parts refused by the guard, and 4 refusals of a full cookie. |
| `929ce1b0` | 97822 | 50x2 with 7 trusted boxes, on five cores; the opening, and 6 other kinds | 247,820 | 5,710 | **Broken:** 11 splices across boxes, 3 parts refused by the guard, and 1 refusal past a release. |
| `f6bc63cf` | 38001 | 6x3, on six cores; only cuts, lopsided cuts and a blackout | 160,841 | 3,345 | **Broken:** 1 splice across boxes, and 8 parts refused by the guard. |

No run lost a saved byte, gave a wrong one in any one answer, or took back a client that remembers. Relays came from `TIDEWATER_WARM_PEERS=4`. There was no run of 50x4, for want of disk.
The cores had no idle time for 9 or 10 minutes of seeds 25846, 3005 and 91862.

- **New: [another reader's range ends the guard against splices](../bugs/s3-neighbours-range-ends-the-guard.md)** (P38). A download kept to one box. A second reader at its address asked for the part that it still lacked, so the box
  took the two for one finished download, and then gave the first a later version's part. A script shows it with no fault, 3 times of 3, and never without the second reader.
  At `f6bc63cf` it still does if the two are the same program, and no longer if they are not.
- **New: [`Prefer: wait` is ignored in a bucket with an origin](../bugs/origin-ignores-prefer-wait.md)** (P58). A cut-off box refuses a name that it doesn't know after 1 to 3 s. A script shows it, twice of twice, while a plain bucket's read is held through the cut.
  The script passes at `f6bc63cf`.
- **Known.** [A download that changes box is spliced](../bugs/s3-download-spliced.md), which no client had tried before. Such downloads also leave more for [the guard](../bugs/s3-guard-refuses-a-reader.md) to refuse.
  The other refusals are [past a release](../bugs/release-hides-old-version.md), or of [full cookies](../bugs/cookie-hides-old-version.md). That last cause is inferred: each came after a forced recovery,
  to a client that had seen 41 to 75 names newer than the version that was out of reach.
- **P51 has a verdict for the first time.** The stolen box is the product with its clock stopped. Its followers were in its own site, and in seed 97822 in another. In seed 39457 the check could not confirm
  that it lied, and now asks it for a deletion, which needs no copy. On a build that believes any box's word for an hour, the rule failed 94 reads, from 9.1 s on (seed 70412).
  Such a thief never claims a confirmation that is newer than a read, so the half of P51 about names that were never published is tried only weakly.

**The verdict on each promise.** P16, P38 and P58 were broken. P10, P12 and P14 were broken only as no system can avoid. P51, P62, P63 and P67 held, and so did wrong checksums and
a revocation in mid-upload, which had no rule before. P66 and P68 are not checked, and P64 and P65 only in part. All the others held, as far as [the list](../../lab/promises/PROMISES.md) says that they are checked.
The open bugs that take a restored backup, several thieves, two ledgers, a recovery on a deposed leader, a browser's 150 cookies or thousands of unanswered writes have no fault or client here.

### A check of those changes

Someone who wrote neither read commits `76d32ff3` and `b4c4186b`, and ran the planted records of `ef19d329` past the new judge. No run on real boxes was made or judged again.
**Every rule is as strict as it was, and `joined` is stricter.** Each older plant is still found, and each older right record still passes. The old tests' one complaint is that they have no plant for the three new rules.

- **`synced`** now finds a rename's paths from the folders that it names. The old reading was wrong for a store that renames within an open folder. The paths must still match in full, and a rename in another folder has a plant.
- **`joined`** also requires the last range to have the expected number, and its allowance for a later version ends sooner. A splice by a download that changes box is filed under a limit, and still fails the run.
- **There are two new exemptions, and no older client can meet either.** `listed` passes over a stale listing that gives its position, which only the new HTTP lister records. Such a listing is held to `position`,
  but its sizes are not compared. A put with a wrong signature or checksum need not be taken, and must not be published.
- **No deadline or limit has changed, but the load has.** There are new clients, and one more step in the opening. A client that doesn't wait sends two to six puts, and the former two alone one time in six.
  So a seed from before these commits doesn't repeat its run.

## After the fixes of those

One run at `d42c56bc`, seed 15958, on 6 sites of 3 boxes, beside the fault check: 923,119 reads and 12,015 acknowledged writes. Nothing saved was lost, no single answer had wrong bytes, and no client that remembers went backwards.

- **New: [15 versions kept a fourth copy](../bugs/fourth-copy-outlasts-a-drain.md)** (P28).
- **13 downloads in parts [were spliced](../bugs/s3-download-spliced.md)** (P38). 11 changed box. The other two kept to one, and which way they took was not traced. [The guard](../bugs/s3-guard-refuses-a-reader.md) refused 59 reads.
- **Two reads with cookies were refused an old version in a cut** (P16). They look like [those of a full cookie](../bugs/cookie-hides-old-version.md), and were not traced.

## With every violation traced, and the promises that the check leaves out

By a sixth tester, who wrote none of the product or the check. Each seed was drawn at random, and run once.

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `3bf9247d` | 13682 | 50x2 with 7 trusted boxes; the opening, and 20 other kinds | 672,309 | 15,975 | **Broken:** 18 splices across boxes, 35 parts refused by the guard (P38), and 12 refusals past a release (P16). |
| `3bf9247d` | 54272 | 6x3 with relays; the opening, and 22 other kinds | 860,226 | 18,178 | **Broken:** 10 splices across boxes and 1 at one box, 78 parts refused by the guard (P38), 11 refusals of a full cookie (P16), and 16 fourth copies (P28). |

No run lost a saved byte, gave a wrong one in any one answer, or took back a client that remembers. Relays came from `TIDEWATER_WARM_PEERS=4`.
The judge noted 629 and 358 stalls of the cores. In seed 54272 no publish got a 507, so P54 was not tried there. Each cause below is inferred from the record, and none is new.

- **The 28 [splices across boxes](../bugs/s3-download-spliced.md)** were all by the client that changes box at each range.
- **The splice at one box** came 16 s after another download had asked that box for the last part, so [that range ended the guard](../bugs/s3-neighbours-range-ends-the-guard.md). `a3948a5c` is meant to mend that. The seed was not replayed.
- **Of the 113 [refusals by the guard](../bugs/s3-guard-refuses-a-reader.md),** 112 came within five minutes of an S3 answer with another version at that box. The other came 13 s after its box's restart.
- **Each of the 12 [past a release](../bugs/release-hides-old-version.md)** has one between the version in reach and the one that was refused.
- **The 11 of [a full cookie](../bugs/cookie-hides-old-version.md)** came after a forced recovery, to clients that had seen 47 to 77 names at or above the version that was out of reach.
- **The 16 [fourth copies](../bugs/fourth-copy-outlasts-a-drain.md)** were moves under way, after drains. Each was made at most 10 s before the check looked, and one of the four went within 24 s of that.

### What the check has no client or fault for

These were tried by scripts, on real boxes, at `3bf9247d` unless a build is named. Cuts dropped packets where they arrive, so a stalled connection could deliver late.

| promise | what was tried | verdict |
| --- | --- | --- |
| P67, P32 | A write or an order that got 503 in a cut of 4 to 5 s, and then its client's next at that box. | **Broken, and new:** [it undid the later one](../bugs/refused-write-lands-after-a-later-one.md) in 10 rounds of 33. In none of 28 at `119dcfba`. |
| P67 | The same across a restart of the box. | **Broken, and new:** [in 7 rounds of 26](../bugs/write-from-before-a-restart-undoes-a-later-one.md), with that fix and without. In none of 24 at `cd47f081`. |
| P25, P11 | `?version=N` of a new epoch, at a box that is still fresh in the one before. | **Broken, and new:** [404](../bugs/new-epochs-version-is-denied.md), 4 times of 4. Twice 503 at `cd47f081`. |
| P68, P50 | Ten commands, aimed at three servers that are no boxes. | **Broken, and new:** [`purge`, `token create` and `bucket` could succeed](../bugs/purge-and-token-create-believe-any-server.md). |
| P68 | 12 puts of a file that changes. | Held: 6 whole, and 6 refused. |
| P66 | Five joins at once by a token for two, a join after a revocation, and revoking a cut-off box with 8 last copies. | Held. |
| P50 | `status` with two disks lost and a box cut off. | Held. |
| P30 | All three holders die while a demand copy is read. | Held: whole after 137 s. |
| P41 | 96 races between a publisher and a fetch. | Held. |
| P42 | Demand copies on a full disk, and 148 fetches through a quota beside a publisher's objects. | Held. |
| P45 | 12 rounds in which three admin tokens revoke themselves at once. | Held. |
| P46 | An upgrade from `903b918`, one box at a time, under 175 publishes. | Held. |
| P47 | 10,230 reads by the JavaScript client, through a cut and a kill. | Held. |
| P57, P59 | 20 playlists behind their segments. DNS while a box is dead, and then empty. | Held. |
| P62, P64 | 20 of `If-Unmodified-Since`, 8 copies in parts, and 30 onto themselves beside a write. | Held. |
| P44, P51, P65 | The reviewers' cases of thieves, poisoned snapshots, a recovery and restored voters, at `119dcfba`. | Five pass. `two-ledgers guide` fails, [with its old cure](../bugs/two-ledgers-guide.md), and `two-ledgers publishes` was stopped for want of time. |

Another load, with a checker of its own, made 15,687 publishes and 214,214 reads through 77 faults: short cuts, links that flap or lose up to 45% of packets, kills and wipes in a cut, drains that were called off,
and failing system calls on up to all the boxes. A third made 36,373 publishes through elections among three to five voters. Some of each ran at `119dcfba`. Neither found a violation.

**The verdict on each promise.** P11, P16, P25, P32, P38, P50, P67 and P68 were broken, and P28 by the check's rule. P10, P12 and P14 were broken only as no system can avoid. Still not checked are a cut of power (P4), a POST that is
run twice (P43), a private bucket's origin (P52), a lasting overload (P39), a publisher's bounded work (P54), and links and ping-pong (P60). All the others held, as far as they were tried.

## After most of the fixes of those

Run once by a maintainer, with a seed drawn at random. About a dozen small fixes came after it.

| build | seed | size | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `e717f262` | 79266 | 6x3 | 909,654 | 18,493 | **Broken:** 7 [splices across boxes](../bugs/s3-download-spliced.md), 64 [parts refused by the guard](../bugs/s3-guard-refuses-a-reader.md) (P38), and 9 refusals in cuts (P16). |

Nothing saved was lost, no client that remembers went backwards, no download that kept to one box was spliced, and P28 held by [its new rule](../bugs/fourth-copy-outlasts-a-drain.md). P54 was not tried.
The 9 refusals were all of clients with cookies, after the forced recovery, as in [cookie-hides-old-version](../bugs/cookie-hides-old-version.md). They were not traced one by one.

The run waited its full 15 minutes for rest, though no upload had a fourth copy when the disks were looked at. By reading, it counted together the uploads of a site's file that had the same bytes. It now counts each apart, and has not been run since.

## With a second checker, and cuts of power

By a seventh tester, who wrote none of the product, and of the check only [one later change](../bugs/settled-passes-a-deployed-files-fourth-copy.md). Each seed was drawn at random, and run once.
The second run has the five kinds of fault that the first had no time for, and three again.

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `b97efccb` | 72813 | 6x3; the opening, and 18 other kinds | 678,762 | 14,716 | **Broken:** 7 splices across boxes, 42 parts refused by the guard (P38), and 19 refusals in cuts (P16). |
| `b97efccb` | 65537 | 6x3; 8 kinds | 473,149 | 9,264 | **Broken:** 2 splices across boxes, and 38 parts refused by the guard (P38). |

No run lost a saved byte, gave a wrong one in any one answer, or took back a client that remembers. A second checker, which shares no code with the judge, held both records to the promises about saving, bytes, order and
visibility, and found nothing more. P54 held in the second run, for 409 refusals. The judge noted 29 and 37 stalls of the cores, on which other tests ran at a lower priority. No cause is new.

- **The 9 [splices](../bugs/s3-download-spliced.md)** were all by the client that changes box at each range.
- **Of the 80 [refusals by the guard](../bugs/s3-guard-refuses-a-reader.md),** 76 came within five minutes of an S3 answer with another version at that box, and 4 within 38 s of its restart.
- **One refusal was [past a release](../bugs/release-hides-old-version.md),** of the version after the one in reach.
- **18 were of [a full cookie](../bugs/cookie-hides-old-version.md),** after the forced recovery, when one lists 37 names. Each client had seen 43 to 74 names at or above the version that followed the one in reach.
  Their answers were played again through the product's jar, which then ruled that version out in 14 cases. For the other 4 the cause is inferred: the record has no cookies.

In both runs the wait for rest ended at its first look, though 52 and 19 contents had several uploads. In the first, 459 fourth copies went in the 14 s after the load. A separate count of the disks then
found 9,270 uploads in `floor/` and 2,028 in `encoded/`, each with exactly three files, and nothing in `staging/`.

**Cuts of power** were made under load, with each box on an ext4 of its own that was shut down with no flush. They met drains, cuts and refills, among one, three and five voters.
Four runs acknowledged 8,807 publishes through 289 cuts of a box's power. None was lost, and none was below its floor before the boxes started again, unless a disk had been wiped. 40 boxes lost power while they joined or just after, and all came up.
Any sync on ext4 saves every earlier rename, so this can't see a missing sync of a directory. **P19 was broken, and that is new:** [a power cut passed for a restore](../bugs/power-cut-passes-for-a-restore.md).
The first run showed it. The other three were of a build with the fix, and did not.

## After the fixes that followed

By an eighth tester, who wrote none of the product or the check. Each seed was drawn at random, and run once. The second run has the four kinds of fault that the first had no time for.

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `3f2be78c` | 796242 | 6x3; the opening, and 19 other kinds | 675,412 | 14,806 | **Broken:** 36 late repairs (P27), 7 splices across boxes, 47 parts refused by the guard (P38), and 12 refusals past a release (P16). |
| `e748495f` | 418112 | 6x3; 4 kinds, on five cores | 201,922 | 4,532 | **Broken:** 11 parts refused by the guard (P38). |

No run lost a saved byte, gave a wrong one in any one answer, or took back a client that remembers. A second checker, which shares no code with the judge, held both records to the promises about saving, the floor, bytes, order,
going forward and staleness. It found nothing more. The record has no floor files for the two buckets that S3 copies from and that have an origin, so it could not count those. The judge noted no stall of the cores in the first run, and 18 in the second.

- **New: 36 versions stayed on two copies for 84 to 122 s** (P27). All had the same three holders. The first came back empty at 938 s, and had them all again by 942 s. But the second had been wiped at 937 s, and was down or cut off until 1036 s.
  So what was late is the replacement of a silent holder, with seven or eight boxes silent, and no leader from 978 s. That [its bounded rate](../../docs/design/copysets.md) held them back is inferred. All were whole 7 s after the heal.
  The judge counts the whole of that time from the first loss. The run was not repeated.
- **The 7 [splices](../bugs/s3-download-spliced.md)** were all by the client that changes box at each range.
- **Of the 58 [refusals by the guard](../bugs/s3-guard-refuses-a-reader.md),** 57 came within five minutes of an S3 answer with another version at that box, and one within 70 s of its restart.
- **The 12 [past a release](../bugs/release-hides-old-version.md)** were of three names. Each has an acknowledged release between the version in reach and the one that was refused.

**New, by a script at `3f2be78c`: a box stops following the ledger if the syncs of its credentials' disk hang** (P15). After 30 s it refused every name that had changed, and still said that it was ready, in two runs of two.
It served them all with no hang, and so did `b97efccb` with one. The cause is the sync that [the fix for power cuts](../bugs/power-cut-passes-for-a-restore.md) added, for which applying an entry now waits.

Another load, with a checker of its own, made 9,109 acknowledged writes and 318,478 reads at `3f2be78c`, on 3, 6 and 8 boxes. Its faults were limits on descriptors and on the size of files, SIGTERM, wipes, cuts, links that stall
and deliver late, boxes that run in snatches, and ledgers' logs and seats that are cut short, damaged or removed under a running box. It found no violation.

**The verdict on each promise.** P15, P16, P27 and P38 were broken, and P7 by the splices. P10, P12 and P14 were broken only as no system can avoid. P54 was not tried, since no publish got a 507. P66 and P68 are not checked.
All the others held, as far as [the list](../../lab/promises/PROMISES.md) says that they are checked.

## After the last fixes

By a ninth tester, who wrote none of the product or the check. Each seed was drawn at random, and run once. The first two runs went side by side, on cores of their own.
The third has the fixes that came meanwhile, and the three kinds of fault that they had no time for. A few small changes came after its build too, and no run has those.

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `07e9bae6` | 114630 | 6x3 with relays (`TIDEWATER_WARM_PEERS=4`), on five cores; the opening, and 14 other kinds | 548,009 | 11,537 | **Broken:** 2 splices across boxes, and 48 parts refused by the guard (P38). |
| `07e9bae6` | 749852 | 50x2 with 7 trusted boxes; the opening, and 13 other kinds | 434,691 | 9,869 | **Broken:** 1 splice across boxes, 19 parts refused by the guard (P38), 2 refusals in a cut (P16), and 2 calls refused (P43). |
| `53b7b934` | 935422 | 6x3, on five cores; the opening, and 7 other kinds | 274,440 | 5,764 | **Broken:** 6 splices across boxes, 22 parts refused by the guard (P38), and 2 refusals past a release (P16). |

No run lost a saved byte, gave a wrong one in any one answer, or took back a client that remembers. The judge noted 48, 214 and 13 stalls of the cores. No second checker read these records.

- **The 9 [splices](../bugs/s3-download-spliced.md)** were all by the client that changes box at each range.
- **Of the 89 [refusals by the guard](../bugs/s3-guard-refuses-a-reader.md),** 85 came within five minutes of an S3 answer with another version at that box, and 4 within 52 s of its restart.
- **The 2 refusals in a cut** were of one client with [a full cookie](../bugs/cookie-hides-old-version.md), after the forced recovery. It had seen 65 names at or above the version that followed the one in reach,
  and clients with no cookie were served at that box. The cause is inferred: the record has no cookies. The judge files these under no documented limit, so that run's status was 1, and the others' 3.
- **The 2 [past a release](../bugs/release-hides-old-version.md)** were of one name, with an acknowledged release between the version in reach and the one that was refused.
- **The 2 calls** got 503 after 9 s, at a box that was still compiling the service, 26 s after its restart. [The guide](../../docs/guides/services.md) has that limit. The 100 boxes left no core idle for nearly all of that time,
  and the judge files them under a starved machine. The box ran the next call, 2 s later. It was not tried again on more cores.

**The verdict on each promise.** P16, P38 and P43 were broken, and P7 by the splices. P15 was broken only by the guard's refusals. P10, P12 and P14 were broken only as no system can avoid. P54 held in the last two runs, for 497 refusals. P44 was tried only in the first two.
P66 and P68 are not checked. All the others held, P27 among them, as far as [the list](../../lab/promises/PROMISES.md) says that they are checked.

## With data format 4

By a model that wrote none of the product. It brought the judge up to the new promises, P69 to P76 among them. Each seed was drawn at random, and run once. Two runs shared seven cores,
at times with the fault check, so the judge noted 224 to 324 stalls in each of the first four. The last had 2.

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `e9fcc8e5` | 298881 | 6x3, `-duration 8m`, with the earlier judge | 538,497 | 11,151 | **Broken:** 1 refusal of a cookie (P16). |
| `f84e015e` | 646586 | 6x3, `-duration 9m` | 390,779 | 9,641 | **Broken:** 20 listings' dates (P71), two voters (P74), 3 late 412s (P70). On a starved machine, 2 confirmed reads (P15) and 3 calls (P43) were refused. |
| `0c306a64` | 146948 | 12x3, `-trusted-sites 5 -duration 6m`; 7 kinds, and the sequel | 217,451 | 6,142 | **Broken:** 3 listings' dates (P71). On a starved machine, 4 calls were refused (P43). |
| `3135f785` | 699148 | 6x3, `-duration 8m`; 7 kinds, and the sequel | 298,185 | 7,532 | **Broken:** 51 refusals of cookies (P16). On a starved machine, 4 calls were refused (P43). |
| `e470dafc` | 683736 | 6x3, `-duration 4m`; 6 kinds | 195,122 | 4,598 | **Broken:** 6 refused uploads in `lost+found` (P65), and 2 ranges served too soon (P70). |

No run lost a saved byte, gave a wrong one in any answer, or took back a client that remembers. No abandoned write undid a later one, and no publisher's signed read was old.

- **Six puts that got 507 were adopted.** Each had been sealed at one holder, which was killed before it heard of the refusal, and an election followed. None became a version of its own name.
- **Two voters acknowledged 112 puts,** after three were revoked while a fourth trusted box was dead. Only a ledger with one voter stops taking writes. The third sat again once it was back.
- **The 52 refusals** were in cuts, after a forced recovery, of clients that had seen 26 or more names at or above the version that they were held to. That is [the cookie's limit](../bugs/cookie-hides-old-version.md), which is
  lower than the 37 names of `b97efccb`. The judge files it under that limit only from 55.
- **A deletion was listed with an earlier date than the version before it,** since it had whole seconds. That was mended in `064fc099`, and the rule held in the last run.
- **The 412 for ranges goes by a box's date.** One that had just started with a clock 5 h slow gave it for 9.1 s. One that had started in a cut with a clock of 1970 did not give it, up to 3 s after an overwrite, just after the heal.
- **The earlier judge** also blamed 7 unanswered puts that were not their names' last, and 45 downloads with no `If-Match`. Neither is promised now. It blamed 22 unacknowledged uploads that stayed on three boxes each.
  That those were in `lost+found` is inferred: it did not look there.
- **Three alarms of seed 146948 were the judge's own** (P16, P17). Just after a heal two boxes served a record ahead of their position, as a loan allows, and the judge took them to have every earlier entry. It was changed, and the same record judged again.

Every kind of fault was played at least once. Not tried: networks of over 36 boxes, relays, P77 and P78, and any build after `e470dafc`.

The part of the fault check that CI runs, with `-seed 1`, was run twice, and its S3 soak once.

| build | cores | reads | writes | verdict |
| --- | --- | --: | --: | --- |
| `a8dbb239` | Seven, shared with two runs above; 276 stalls | 216,677 | 6,208 | **`TestAClientRoamsIntoACutOffSite` failed.** Its steady reader came back to a name only after 25 s or more, where demand copies last 10 s. The judge found nothing. |
| `7bd5eea5` | Ten, shared with one; 2 stalls | 439,897 | 8,382 | Passed. |
| `e470dafc` | The same. Only `TestSoakWithOrdinaryBoxesAndS3`, with one storm | 107,863 | 1,794 | Passed, with 2,477 confirmed reads. |

## At the close of data format 4

By another model, which wrote none of the product. It first [checked the judge's changes](changed-tests-format-4.md#a-second-check). Each seed was drawn at random, and run once.
Each run had six or seven cores, on a machine whose others were full. The judge noted 26, 114 and 8 stalls, and excused nothing by them.

| build | seed | size and faults | reads | writes | verdict |
| --- | --- | --- | --: | --: | --- |
| `9ac85b16` | 990769 | 6x3, `-duration 9m`; the opening, 15 other kinds, and the sequel | 519,944 | 12,221 | **Broken:** two voters (P74), under a documented limit. |
| `9ac85b16` | 951222 | 10x3, `-trusted-sites 5 -duration 10m`; 11 kinds, and the sequel | 490,893 | 12,571 | Held. |
| `c92dba40` | 852691 | 6x3, `-duration 110s -faults clock,pause,wipe` | 102,281 | 2,570 | Held. |

No run lost a saved byte, gave a wrong one in any answer, or took back a client that remembers. No abandoned put undid a later one, and no publisher's signed read was old. The slowest repairs took 28, 54 and 19 s.

- **Two voters took writes for 27 s,** after three were revoked while a fourth trusted box was dead. That one sat again 11 s after its return. The status was 3. It would have been 1 before the judge knew of that limit.
- **Noted, as no system could avoid them:** 49 downloads with no `If-Match` joined two versions, and 15 transfers broke when their copies went out of reach. Clients that send nothing, or drop the tag of a 404, went backwards.

Not tried: `forgotten`, networks of over 30 boxes, relays, HTTP/2, P66, P68, P77, P78, and any build after `c92dba40`. Disks were filled, but no publish was refused for that, so P54 was not tried.
The earlier runs' refusals of cookies, early and late 412s and adopted refusals did not recur. That does not show that they are gone.
