# The closing audit

An independent check of the changes since `bdffe1c`. It was made three times, because **the first two failed** and the
product was fixed after each. [The six checks before it](earlier-audits.md) have a page of their own.

**The third, on `328b49a48aa6ab17aa530154ee167d60f7ad5287`, passed, with no violation of any promise.** One of the fixes
only [narrows its bug](#reads-were-held-for-a-snapshot-that-was-stuck), and one of the failures was
[the judge's](#the-judge-asked-for-the-impossible).

No run of the three found a wrong byte, a lost version or a client that went backwards. Each run was made once on each
commit, on 20 cores the first time and 16 after that.

| | `93ac17e` | `b4c8d40` | `328b49a` |
| --- | --- | --- | --- |
| `lab/faults/check -seed 4103` | **Failed** [two](#a-starved-box-refused-what-it-had) [tests](#the-judge-asked-for-the-impossible), in 2,636,329 reads | Passed, in 2,599,200 reads | Passed, in 2,564,030 reads |
| `go run ./lab/sim/soak` | **[4 failed](#reads-were-held-for-a-snapshot-that-was-stuck)** of 1,500 seeds from 9410000 | Those passed; **1 failed** of 3,000 from 9550000 | 3,000 from 9670000 passed |
| the same with `-chains`, 200 seeds | Passed, from 9420000 | Those passed; **1 failed** from 9560000 | Passed, from 9680000 |
| [the choked town](#the-choked-town) | Passed | Passed | Not run |
| [a second record and judge](#a-second-record-and-judge) | Passed, in 2,089,405 reads | Stopped for the next fix; no violation in its 1,832,305 reads | Passed, in 458,412 reads, beside the fault check |
| goodput in three floods, as a share of capacity (0.5 is asked) | 1.15, 0.91, 0.66 | 0.96, 0.90, 0.75 | 1.03, 1.08, 0.78 |

The floods are of one site, of every site, and of every site from a pause.

## The promises

The list was made afresh from the project's aims, the README and `docs/`. The counts are of the last run, on `328b49a`.
Its fault check had 39,168 writes, 978 kills, 307 pauses, 176 cuts, 97 wipes, 36 old disks and 116 spells of rot, and
noted no stall of its own. Its seeds came to 89 simulated hours.

| promise | times tested by the fault check | by the second judge | violations |
| --- | --: | --: | --: |
| 1. *Saved:* an acknowledged version is on three boxes in two sites. | 24,073 | 4,804, each also read back | 0 |
| 2. *Exact:* a read gets a published version's bytes, or a refusal. | 2,558,256 | 415,531 | 0 |
| 3. *Forward:* no client goes backwards. | 1,107,291 | 137,937 | 0 |
| 4. *Visible* in 10 s, and old versions are served through a cut. | 1,862,509 | 356,579, and 120,257 | 0 |
| 5. *Placement* never takes a version below its floor. | 15,405 | 422,112, at 154 freezes | 0 |
| 6. *Ordered:* numbers rise, and conditions are exact. | 67,607 | 4,958 (the first half only) | 0 |
| 7. *Candid:* stale answers are marked, and with no faults no others are. | 144,244 | 392,954 (the first half only) | 0 |
| 8. *Repaired* in 60 s, settling at three copies. | 14,577 | 707, the slowest in 22 s | 0 |

The documents promise more. Every test that they name exists. `.ci/run` was not part of this check.

| promised in | what | checked by | run here |
| --- | --- | --- | --- |
| GUARANTEES | Overload costs only time or refusals, even from a pause. A starved box serves nothing too old, and behind a cut serves what it has. A lost floor is made again from a demand copy. A service's reads don't go backwards. | the fault check | yes |
| GUARANTEES, LEDGER | A box that has heard that it is behind waits, but not for what can't be had. A holder's silence is believed for 5 s. | `heal_test.go` in `internal/ledger` and `internal/read/delivery`, in simulated time; the review below | in part |
| LEDGER | A voter with an old or empty disk catches up before it votes. A 404 is confirmed. A request takes effect once. Rot in the ledger's files misleads no one. | the fault check and the simulation | yes |
| CUSTODY | Synced before the acknowledgement. Copies that let go together keep the floor, and so do drains. A short outage starts no copying. | the same | yes |
| API | `--disk-mb` holds. Nothing is published after a 4xx. A refusal is `application/problem+json`, and a 503 has `Retry-After`. | the town; the fault check; the second judge | yes |
| API, S3, CLIENTS, SERVICES | Headers, ranges, listings and tokens. Clones in 20 s, services in 30 s, floor copies in 60 s. Runaways are stopped, and a worker that died idle costs no call. Clients fail over. | `lab/e2e`, `internal/api/...`, `internal/service/...`, `client` | no |
| LEDGER, RECOVERY, MESH | Rot under a running catalogue stops the box. Dead voters are replaced. Retention. Known holders are always dialled. | `internal/ledger/...`, `internal/transport/mesh`, `lab/e2e` | no |
| SECURITY | What a stolen ordinary box can't do. Revocation, renewal and limits. | `internal/box`, `internal/transport/identity`, `internal/transport/mesh` | no |
| OPERATIONS | The systemd unit outlives a killed worker. | [tried once by hand](../systemd.md) | no |
| the aims | Flash crowds don't fill the links, and copies don't ping-pong. | only measured, by the [benchmarks](../../docs/BENCHMARKS.md) | no |
| the aims | 4,000 boxes and 400,000 reads a second. | [not shown](../../docs/SCALE.md) | no |

## The failures

### A starved box refused what it had

`TestACutOffBoxServesWhatItHasHoweverItIsPaused/snatches` got 39 refusals. Since `3c103b1` a search asked silent holders
again, and waited for them while its read held one of the gate's 16 places. The reads behind it waited 4 s, and the box
took that for a flood. To find the commit, the test was run three times on each of four: it never failed on `bdffe1c` or
`fa737d6`, and failed twice on `3c103b1` and twice on `93ac17e`. **Fixed** (`3b4aef5`, `b4c8d40`), with the test
unchanged.

### The judge asked for the impossible

`TestSoak` had nine violations of promise 4, all at one box. It had itself taken four deletions, and then came back on
an old disk, behind a cut, with both its site-mates dead. It served what its disk had, and marked the bytes stale. The
judge reasoned that the box had reached the publisher's box, itself, and that a deletion needs no copy. But nobody in
reach had those records, and a box can't tell an old disk from its own.

**The judge was changed** (`628fd44`), and so was the promise's wording: a publisher's box that has lost its disk counts
only once it could have heard of the write again. The new rule was checked on the failed record. It agrees with the old
on all but 2,276 of 2,606,390 pairs of a read and a write, and in each of those the write's own box had lost its disk.
So it is as strict, but for that case. It does mean that **a box with an old disk, and nobody to catch up from, answers
from it,** as promise 4 demands of any box that restarts behind a cut.
[That has since been mended](../time-and-old-disks.md#old-disks), and the judge made strict again.

### Reads were held for a snapshot that was stuck

A box restarted, heard that it was behind, and began to fetch a snapshot over a bad link. Nothing else is pulled
meanwhile, and a lost request takes 20 s to notice. Its reads were held, and refused after 6 s, though it had an older
version on its own floor. Three of the first four seeds were traced to that. Waiting 40 s instead (`3b4aef5`) left two
more seeds, in which the client gave up at 15 s.

**Narrowed** (`328b49a`): a read that begins within 8 s of a start or a pause is owed no new version, and gets the old
one after 5 s. By reading, one that begins later still waits for a stuck snapshot, for up to 40 s.

Seed 9560075 with `-chains` passed when it was replayed alone. Such seeds often don't repeat: with `-twice`, 6 of 40
differed on `b4c8d40`, and 8 of 40 on `bdffe1c`. So one that passes after a fix proves little by itself.

## What the review found

Every change was read, and suspicions were tried in simulated time. These were found before the runs.
[The design's own page](../replaced/after-a-heal.md) has the cures.

| on | finding | now |
| --- | --- | --- |
| `b5c6f63` | A cut-off box that needed a snapshot which nobody could seal refused every name: 100 reads of 100. So did one whose site-mate lied that it was ahead. | Fixed |
| `b5c6f63` | A link that came up for a moment cost 5 s of refusals, in 7 tries of 10. | 5 s of waiting |
| `95fd184` | Behind a cut, clients that give up at 800 ms got the old version 39 times in 600. Before, they always had. | Fixed |
| `95fd184`, and before | 30 s after a heal, old silence still brought an old version if the floor had moved, and a refusal if there was no older one. The new test missed it, and passed without the fix that it guarded. | Fixed, and the test too |
| `75e42c4` | A box that needed a snapshot, among 35 other ordinary boxes, still refused up to 6 reads of 200. | Fixed |
| `75e42c4` | A thief that never answers a pull, and tells the truth every 25 s, had 79 reads of 100 refused at a cut-off neighbour. | **Not fixed** |
| `580f10a` | A second pause, 1.9 s after the first, shed 1,296 of 1,857 quick reads. | Fixed |
| `580f10a` | One pause can shed reads with CPU to spare: 392 of 1,857 misses of 2 s each, and a third of 6,000 quick ones. `bdffe1c` shed none. | **Not fixed:** the price of [seeing a flood](../overload.md#a-flood-that-begins-in-a-pause) |

| existing test that was changed | verdict |
| --- | --- |
| `TestOverloadCostsOnlyTimeOrRefusals` shares its body with a new test. | As strict: the same steps and limits. |
| The delivery tests' rig has two more hooks. | As strict: they do nothing unless set. |
| `TestAFloodThatWaitsInTheSocketsIsSeenThoughNoTimerIsLate` lost the step that a pause sets no limit. | **Less strict,** as the product is: see the last finding. Its heir shows that nothing is shed only for 1,857 misses of 50 ms. |
| `TestAFloodThatBeginsInAPauseIsShedSoonAfter` asked for 1,000 refusals, failed, and asked for 140. | The 1,000 was a wrong guess, since 671 are shed. But 140 are shed with no flood too, so it now compares the two. |
| `TestABoxThatHasHeardThatItIsBehindServesNoOldVersion` asks for its refusal only of a box that has been up for 9 s. | As strict about what is promised. It also tests the box that has just started. |

## A second record and judge

These share no code with the fault check or the lab, and are not kept here. They drove
`tidewater dev --sites 7 --boxes 3 --idle-after 10s`, with every box trusted or one in each site, by plain HTTP and with
no `Prefer: wait`. Half the clients remembered nothing, and the rest sent `Tidewater-Min-Version`, an `ETag` or cookies.
Every answer's bytes were compared with what had been sent.

Each half minute or so, one to three sites were cut off for 12 to 24 s, and one cut in three healed for a moment in the
middle. Meanwhile one box was killed and one was paused. One more shared a core with 12 busy loops, from before the heal
until 13 s after it. By turns, another ran in snatches for as long, or came back on an old or empty disk. Every few
seconds all the boxes were frozen and the floor's files were hashed. At the end every version was read back by its
number.

On `93ac17e`, two networks had 27 cuts, 31 kills and 10 lost disks. 16,040 reads fell 10 to 14 s after a heal, for a
version that the cut had hidden, and none was too old. At boxes that were neither paused nor busy, stale answers waited
at most 4.2 s, and the slowest repair took 22 s. To see that the judge can fail, wrong bytes, old versions, refusals and
a missing file were planted in a trial's record. It found each kind.

## The choked town

    lab/workloads/town.py town --seed 419 --sites 8 --venue-boxes 6 --thin-mbit 50 --publishes 8 --seconds 140 --rate 3200
    sort -s -t, -k1,1n -o town/events.csv town/events.csv lab/workloads/town-faults.csv
    tidewater-lab run town --system tidewater --out runs/town

That is 447,161 reads on 37 boxes, with thin uplinks, two cuts, kills, pauses, a wipe, an old disk and rot. In both runs
**no box shed a read,** not even the one that was paused for 13 s. About 6,055 reads failed at the site whose every box
was killed, and 92 publishes failed.

At the choked site, 7 and 9 reads ran out of time, and those that the first cut had stalled took up to 13.7 and 11.2 s
after the heal to go on. That is not new: with this seed, `bdffe1c` had 10, and 13.5 s.

## What no check covers

- **The failure that began these changes:** a late box after a heal, among thousands. It has been repeated only in
  simulated time. The checks here had at most 72 boxes, so none used detours, or a mesh that doesn't probe its suspects.
- The choked town on the last commit, and a client without `Prefer: wait` behind a choked uplink.
- A flood together with kills or lost disks, and a flood of publishes.
- A thief who knows the protocol, beyond the lies about its position above.
- HTTPS and HTTP/2 under faults, a clock that stands still through a pause, and an upgrade between two different
  releases.
