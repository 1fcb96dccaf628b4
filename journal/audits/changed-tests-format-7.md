# The tests that changed with format 7

An independent check read the changes to existing tests, the lab and CI, and to GUARANTEES.md and SECURITY.md, from `1a950c4d` to `b5741a1c`. It went by reading, and planted no faults.
The tests of `internal/read/admission` were written anew with their mechanism, and were compared only by their names.
No judge may blame less, and no fault test have a looser limit, unless the test was wrong, or its mechanism was replaced on purpose and its successor is as strict.

## Unfair

`lab/scale`'s judge had come to excuse any failed read while the box had lately refused one, so a refusal was its own excuse. That is mended: it excuses one only at a box that is short of CPU.

Two tests that are new with this format were loosened afterwards, and stay so:

- `lab/trashmodel` excuses [a known bug](../bugs/returning-box-judges-parts-apart.md). At first it judged none of a returning box's deletions in a step in which that lost a new part. It has been [narrowed](#later-changes).
- A test that five late voters elect a leader at the first try depended on chance. Its successor plays messages to one seat, and holds no election.

## Looser, with a reason

| what | before | now | reason |
| --- | --- | --- | --- |
| A later S3 range with no `If-Match`, in both judges and in GUARANTEES.md | It was owed the old version in a cut. | It may get 503 while a fault may hide a newer version. It may get 412 after a stale start of that name at that box, for any length of time, until a fresh start. | A stand-in joined two versions. [This is a weaker promise](../s3-ranges-in-a-cut.md), for the sake of a stronger one. Planted records hold first ranges, the HTTP port and calm times as before. |
| A holder that is short of CPU, in promise 4 | It was out of reach after 1 s, or 2.5 s. | It is awaited while its connection lasts. | Fewer reads get an old version, and some wait longer. No judge was changed for it. |
| Leaders that are all slow (`voting`) | The lead moved once in ten minutes, and again just afterwards. | It goes round the voters once. What follows is not tested. | A slow leader must hand over however lately the lead moved. |
| A slow leader's cable (`lab/faults`) | It had to stay at 200 ms, and move within 60 s at 1.1 s. | It must stay at 25 ms, and move within 30 s at 200 ms. | The limit of a slow commit fell from 2 s to 0.2 s. Moving is held more strictly, and staying less. |
| Reports of silence (`repair`) | A box told one steward. | It may tell another after 10 s. | One restarting steward stopped all repair. |
| A patient read in an overload (`delivery`, `web`) | It was held, and served afterwards. | It may be refused, within 3 s. | Its line had no bound or deadline. |
| Floors after a power cut in mid-upgrade (`lab/e2e/upgrade`) | They were checked before the old build started. | They are checked after. | Format 5 read only plain files. Format 6 replays the log of small copies. |

## As strict, or stricter

- Two stalled upgrades end with 19 and 16 boxes, and not 24 and 20, since trusted boxes no longer go ahead. The numbers are still exact.
- The census's test had required a bug. It now requires that the one rotten copy is found, and no other.
- The trash's rule, the purge's spelling and a large version's stand-in have new tests for their new rules.
- Some tests went with the code that ran beside format 5. Its disks and backups are still opened. The refusal of a large version before format 6 is still in the code, and has lost its test on real boxes.
- `lab/bench` counts the same violations, and now sorts them by kind. On a full machine its player gives up real-time priority, and says so. It still times reads from when they were due, but such a run is not comparable with an earlier one.
- A silent trusted box is refused a `revoke` in more cases. The bound on misses, which is new, was doubled in the product and in its tests.
- SECURITY.md only gained promises.

## Tests that asserted a bug

Four passing tests required what is an open bug, and a fifth stopped short of one. Each of those bugs now has an expected failure:
[a full network's last copies](../bugs/repair-leaves-no-room-for-last-copies.md), [a restore at a new address](../bugs/restore-gives-up-what-boxes-behind-nat-have.md),
[a first range that comes last](../bugs/s3-first-range-comes-last.md), [a hung sync](../bugs/hung-sync-refuses-changed-names.md) and [a stolen stand-in](../bugs/stolen-stand-in-has-a-thin-links-time.md).
So do three that had no test: [a false sync](../bugs/k10-stolen-box-says-it-has-synced.md), [an image that is put back](../bugs/k17-restored-image-serves-a-deleted-file.md) and [a clock that lost time](../bugs/k40-slow-clock-prolongs-a-link.md).

## Later changes

Each was read by somebody who did not write it, unless its row says otherwise.

| change | verdict |
| --- | --- |
| `f451d868` narrows the trash model's excuse. | Fair, and stricter than before. A part that is new to the trash of the box that was off may go alone, and may push others out only if its whole version has no room. Every other test of that step is made. It is still wider than the bug in one way: it covers floor copies, which the bug spares. |
| `95803dff` lets a repair take the trash's room in that model. | Fair, since the product [does so on purpose](../bugs/open-upload-lets-the-trash-block-repair.md). It holds only at another box than the one that is off, and only if the disk was then too full for that one's largest file. It does not check that a repair took place. |
| The judges no longer allow the 412 after a stale start. The fault check files it under [its bug](../bugs/stale-start-refuses-a-client-that-looks-the-same.md), and `lab/promises` blames it. | Stricter. It has had no second reader. |
| `ad0b7276` has the harness's reboot end a box's notes in memory. | Fair. A real reboot empties `/dev/shm`, and the harness had shown a new boot beside old notes, which no machine does. No limit, timing or assertion changed. A box that is started again after such a reboot loses its notes again, which asks more of it. |
| `681a6da2` allows the test of rolling kills [one 503](../bugs/retry-is-overtaken-by-its-first-try.md). | Fair, as checked by a second reader. The docs promise that answer. It is allowed once, only after a try that a kill cut short, and only if the name then has that try's bytes. |
| A dead box's repair may take [a third entry](../bugs/two-stewards-record-one-silence.md), if two stewards record its silence within 100 ms. | Fair, as checked by a second reader. The entry changes nothing, and is allowed once. |
| `68b9d4ff` has two tests of a box that knows that it is behind expect 503 after 9 s, and not the old version. | Fair as tests: they had required a leak, keep their limits of time, and gain a leg in which the box is cut off again and must serve. The promise did change: such a box [refuses more](../bugs/late-box-serves-a-closed-bucket-after-its-hold.md). |
| `fc3d38b1` and `525dc476` fit the fetch machine's scripts to one lock for each version. | Fair. No limit or expected request changed, but for a call-off that is now required, and the test of what is left over is stricter. The count of ticks for 1,000 late jobs leaves out the one ring that each version has as it joins. `lab/layers` lets that package use atomic counters and a `sync.Map`, and still no clock, disk or network. |
