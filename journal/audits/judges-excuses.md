# The judges' excuses, and runs without them

A checker who wrote none of the product read both judges against the brief and the contract. Each change has a test on a made-up record.

## What was taken out

| judge | it excused | now |
| --- | --- | --- |
| `lab/faults` | A service's 503 for a deleted file, and a full cookie's, in silence. | Each is printed as an expected failure, with its bug's name. Only a 503 is. |
| | A late repair, after any later fault anywhere. | The clock stops only while that repair is barred. |
| | A broken compressed answer, in any fault. | Only within 10 s of a fault's start. |
| | A private service's refusal, in any fault. | Only in a cut, or with three boxes out. |
| | A box that hung up, where it might have refused. | Never. |
| | A missing file, after any release in doubt. | Only after one of the newest version. |
| `lab/promises` | Ten documented limits and a starved machine, by status 3. | Status 1, but see below. |
| | A refused upload in `lost+found`; two voters; a signed download that joins versions. | Violations. |
| | Any call, `get` or host name's page, in any fault; any failed listing. | The first three are owed what reads are. A listing must succeed with no fault. |
| | An abandoned put for a second more; one that got a 5xx; any rival that timed out. | None, but for unawaited writes in the order of their connections. |

The outside check also abandons deploys, rollbacks and purges now, and at times fills only the trusted boxes.

## What stays

- The contract gives a change of address 15 s, and lets a publisher's signed read get 503. It gives a fourth copy no deadline, so the check's own 150 s stay.
- No server can keep a client forward that sends nothing or drops a 404's tag, or join an unsigned download's ranges.
- The fault check still can't see a compressed variant's floor. It lets a box rely on another's word for 20 s, and a thief do what the security page admits.

## What was eased

- The fault check held a version to be in reach for ever if a copy merely moved after a release in doubt, or if it was released after it had been replaced.
  Two soaks of seed 46121 failed on that. A second reader accepted the change: the newer version is still owed wherever it is in reach.
- The outside check only notes a deletion within 2 s of the loss of a disk that vouched. That gave status 3, within 25 s. No run has met it, and it has had no second reader.

## Other changed tests

Read, and not run: `ccfdb189`, `50f3dca8`, `43a26ee5` and `0fd151d6`. They are as strict as before, or stricter, but for these. Their author then took a rerun out of the test of hls.js, and gave the overload its 150 boxes back.

| test | what it lets through |
| --- | --- |
| `lab/e2e/forward` | A run with no stale answer, or with no refusal. |
| `lab/e2e/disks` | A box with a full disk has 60 s more to refuse reads. What it serves meanwhile is now checked. |

## Runs

Each ran once, on four cores and a disk that other tests shared. Every run of the outside check ended with status 1. **The last lost an acknowledged version.**

| commit | check and arguments | reads, writes | what broke |
| --- | --- | --- | --- |
| `256b9208` | `lab/faults`: CI's part, and the service's test | 374,000; 8,100 | Passed, with A 17 times. Its repairs would have met a deadline of 20 s. |
| `256b9208` | `-seed 115601 -size 5x2 -rate 300 -duration 8m` | 471,000; 27,700 | A 31, B 88 |
| `f84fa08d` | `-seed 122102 -size 5x2 -rate 300 -duration 6m -part-rate 6 -faults full,pause,cut,lopsided,receipts,wipe` | 229,000; 12,000 | A 4, B 24, C 3 |
| `88b35ed5` | `-seed 123503 -nat -size 6x2 -trusted 2 -rate 250 -part-rate 6 -duration 7m -skip opening,retire,forgotten,hang` | 285,000; 15,000 | A 2, B 13, C 1, D 7, E 1, F 4, H 2 |
| `87326105` | `-seed 124404 -https -size 5x2 -rate 250 -part-rate 6 -duration 8m -faults full,recovery,old,pause,blackout,roll,clock,give-up` | 282,000; 15,500 | B 1, C 2, D 1, G 7 |
| `43772485` | `-seed 130806 -size 5x2 -rate 250 -part-rate 6 -duration 9m -faults hang,two-old,repaired,shifting,move,metered,kill,stop,slow,rot,give-up` | 288,000; 16,000 | A 19, B 3 |
| `64597737` | `-seed 132307 -size 5x2 -rate 250 -part-rate 6 -duration 3m30s -faults cut,wipe,pause,receipts,full,recovery,give-up` | 131,000; 7,900 | A 5, **I**, J 5 |

| | what | traced to |
| --- | --- | --- |
| A | A call gets 503 for a deleted file. | `service-refuses-a-deleted-file` |
| B | A signed range of a name's only version gets 412. | `s3-range-is-refused-once-another-name-expires`, new. `88b35ed5` narrowed it to names that share a hash with a forgotten one. |
| C | A call gets 503 after 9 s of compiling. | A known issue. |
| D | A waiting client's put gets 503, as if it had left. | `slow-disks-refuse-a-waiting-rival`, new. With syncs of 0.3 s, 63 of 98 rivals were refused, and none of 60 by 0.2.0. Mended by `cb72aaac`. |
| E | A version that was given up is in `lost+found` with no name. | `first-given-up-version-is-found-late-and-unnamed`, new. Its holders wait 55 s for its ticket to end, and its keeper only 30. It then comes again, named. Mended by `323421df`. |
| F | A signed read or a 404 gets 503, with no fault. | Publishes took 3 s then, so probably the known issue of a leader with a slow disk. Not repeated. |
| G | `put` seems to get 400. | The check, which misread the 507 for no trusted copy. Mended. |
| H | A sound service's call gets 504 after 9 s. | Not traced. A box had just restarted, and may have been compiling. |
| **I** | Two boxes' catalogues differed from the voters' for up to 45 s. One acknowledged a put that the others refused, and its copies were deleted. It also gave false 404s and unmarked old answers. The other deleted a floor copy. | `catalogues-differ-after-a-change-of-disks`, new. The rule for a repair's room went by the roster from before a batch of entries, so a box that caught up refused what the others had accepted. A script repeated it twice in two tries. |
| J | Trusted boxes have up to 61 MB more than `--disk-mb`. | Not traced. The check sets that flag without counting kept or released files, which the boxes may rightly keep. |

In the first run of the outside check two drains did not end while another voter was dead, which is a known issue. No rule covers that.
