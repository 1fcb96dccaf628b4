# The closing audit

## The repeat, on `bdffe1c`

One fix followed the check below, so it was repeated independently on `bdffe1c`. Each run was made once, on 16 cores. The seeds, and the town's first 40 s, ran beside the fault check at low priority.

**It passed, with no violation of any of the eight promises. But the fix has [a cost](#a-flood-can-pass-for-a-pause), and its test is less strict.**

| command | what it did | result |
| --- | --- | --- |
| `e2e/faults/check` | 2,573,135 reads and 38,417 writes, through 1,104 kills, 356 pauses, 162 cuts, 86 wipes, 43 old disks and 111 spells of rot | Passed, with no stall of its own. Goodput in the two floods was 1.14 and 1.13 of capacity. |
| `go run ./internal/sim/soak -first 9270000 -seeds 1000` | Fresh seeds: 28 simulated hours, 35,613 publishes | Passed. |
| [the choked town](#the-choked-town) | 447,878 reads; 5,319 failed, all at the site that was killed | Passed, by the lab and by the separate script. **No box shed a read,** where the paused one had shed 1,816 tries. |

The [list of promises](#the-promises) was held against the aims, the README and GUARANTEES again, and stands.

### A flood can pass for a pause

**Not fixed.** A box with no limit takes a request that lay for 1.5 s as a sign of a pause, and ignores its sockets for 2 s. Each such request starts the 2 s again, so a flood that begins in a pause can keep itself hidden until timers are late too.
In simulated time, a minute of reads that had each lain for 2 s never set a limit; on `eaf215f` they did.

On real processes, we ran a copy of `TestOverloadCostsOnlyTimeOrRefusals/network` with 4 s of rest before the flood, and every box paused for the flood's first 2 s. It ran once on each commit, side by side:

| commit | goodput, as a share of capacity (the test asks for 0.5) | riders who gave up | publishes acknowledged | answers wrong or too old |
| --- | --: | --: | --: | --: |
| `eaf215f` | 0.69 | 0 | 54 | 0 |
| `bdffe1c` | **0.29** | 13,152 | 31 | 0 |

On `bdffe1c` the ledger lost its leader three times. Both recovered when the load fell. The hidden onset is the likely cause, but the gates were not traced. A cure, not tried, is to let one pause excuse only the requests that arrived before it ended.

**The changed step of `TestAFloodThatWaitsInTheSocketsIsSeenThoughNoTimerIsLate`** fails without the fix, as it should, but is not as strict. It now waits 2 s after the pause before it asks that a flood be seen.
And nothing shows any more that a few late reads are no flood: with `&& b.late == floodLate` deleted from `backlog.go` it passes, where the old step failed. The check wrote a step that closes that gap, and it has been added.

## The check of `eaf215f`

An independent check of commit `eaf215fda09db32c9753b675ad176f6dfc99e313`. Each run was made once, one after another, on 20 cores. [The four checks before it](earlier-audits.md) have a page of their own.

**It passed, with no violation of any promise.** It also [found one bug](#what-it-found), which was fixed before this commit, and two costs.

| command | what it did | result |
| --- | --- | --- |
| `e2e/faults/check` | 2,557,083 reads and 38,170 writes, through 934 kills, 347 pauses, 174 cuts, 84 wipes, 31 old disks and 123 spells of rot: 6,184 s of faults | Passed: every scenario, and all 17 storm-ridden networks. It noted no stall of its own. |
| `go run ./internal/sim/soak -first 9130000 -seeds 2000` | Fresh seeds: 55 simulated hours, 70,985 publishes, 43,261 live copies let go | Passed. |
| the same with `-chains -first 9140000 -seeds 300` | 11 simulated hours, 16,556 publishes, 1,544 of them large | Passed. |
| [a choked town](#the-choked-town), in the lab | 447,878 reads on 37 boxes, with thin uplinks, two cuts, kills, pauses, a wipe, an old disk and rot | Passed. |

With one site flooded, goodput was 1.09 of the capacity that the test had measured, and with every site 1.04. It asks for 0.5, and the last check saw 0.58.

## The promises

The list was made afresh from the project's aims, the README and `docs/`. The town's record was judged by the lab, and again by a separate script that shares no code with it. These are the script's counts, which include the lab's probes and preload.

| promise | times tested by the fault check | in the town | violations |
| --- | --: | --: | --: |
| 1. *Saved:* an acknowledged version is on three boxes in two sites. | 23,064 | 1,046 when acknowledged; 9,046 at the end | 0 |
| 2. *Exact:* a read gets a published version's bytes, or a refusal. | 2,549,911 | 447,820 | 0 |
| 3. *Forward:* no client goes backwards. | 1,098,258 | 6,243 | 0 |
| 4. *Visible* in 10 s, and old versions are served through a cut. | 1,852,548 | 358,126 | 0 |
| 5. *Placement* never takes a version below its floor. | 18,641 | 1,348 | 0 |
| 6. *Ordered:* numbers rise, and conditions are exact. | 65,189 | 9,046 | 0 |
| 7. *Candid:* stale answers are marked, and with no faults no others are. | 161,853 | 1,256 (the first half only) | 0 |
| 8. *Repaired* in 60 s, settling at three copies. | 11,881 | 1,494, the slowest in 37 s | 0 |

The documents promise more. Every test that they name exists. `.ci/run` was not part of this check.

| promised in | what | checked by | run here |
| --- | --- | --- | --- |
| GUARANTEES | Overload costs only time or refusals. A starved box serves nothing too old, and behind a cut serves what it has. A lost floor is made again from a demand copy. A service's reads don't go backwards. | the fault check | yes |
| LEDGER | A box with an old or empty disk catches up before it votes or answers. A 404 is confirmed. A request takes effect once. Rot in the ledger's files misleads no one. | the fault check and the simulation | yes |
| CUSTODY | Synced before the acknowledgement. Copies that let go together keep the floor, and so do drains. A short outage starts no copying. | the same | yes |
| API | `--disk-mb` holds. Nothing is published after a 4xx. | the town; the fault check | yes |
| API, S3, CLIENTS, SERVICES | Headers, ranges, listings and tokens. Clones in 20 s, services in 30 s, floor copies in 60 s. Runaways are stopped. Clients fail over. | `e2e`, `internal/door/...`, `client` | no |
| LEDGER, RECOVERY, MESH | Rot under a running catalogue stops the box. Dead voters are replaced. Retention. Known holders are always dialled. | `internal/ledger/...`, `internal/mesh`, `e2e` | no |
| SECURITY | What a stolen ordinary box can't do. Revocation, renewal and limits. | `internal/box`, `internal/identity`, `internal/mesh` | no |
| the aims | Flash crowds don't fill the links, and copies don't ping-pong. | only measured, by the [benchmarks](../docs/BENCHMARKS.md) | no |
| the aims | 4,000 boxes and 400,000 reads a second. | [not shown](../docs/SCALE.md) | no |

## The choked town

    workloads/town.py town --seed 307 --sites 8 --venue-boxes 6 --thin-mbit 50 --publishes 8 --seconds 140 --rate 3200
    sort -s -t, -k1,1n -o town/events.csv town/events.csv workloads/town-faults.csv
    tidewater-lab run town --system tidewater --out runs/town

The thinnest uplink was at least nine tenths full in 73 of the 140 seconds, and in the warmup that site's p99 wait was 3.2 s.

- 5,319 reads failed, all at the one site whose every box was killed, as they died or while they were dead.
- 183 of the workload's publishes failed. 126 came around the first cut, which with one kill took three of the five voters away. The rest were behind the second cut, or at the dead site.
- The longest wait was 23 s. The lab's clients ask a box to wait out a cut.

This workload, and the same at 1,800 reads a second, had each passed once on `6f49429`, the commit before. The script takes the lab's word for the bytes, and checks their name, number, length and time.
At first it accused 71 of the lab's probes of going backwards. Those send no `Tidewater-Min-Version`, so the script was wrong.

## What it found

**A choked uplink brought back an old version. Fixed** (`6f49429`). Before it starts on a version of several chunks, a box with the one before at hand asks whether the new one is in reach. That question had one second, and queued behind the readers' starts.
So a fresh box, cut off from nothing, served a version that had been replaced an hour before, marked stale. `TestAChokedUplinkIsNoReasonToServeAnOldVersion` failed three times of three, and passes with the fix.

**A pause can pass for a flood. Fixed later** (`bdffe1c`), [at a cost](#a-flood-can-pass-for-a-pause). Since `eaf215f`, a box judges its load also by how long requests lay in its sockets, and a pause leaves many there. The town's box that was paused for 13 s shed 1,816 tries, with CPU to spare.
No other box shed any, and nor did that one on `6f49429`. The lab's clients send `Prefer: wait`, so they only waited; others would have got 503. By reading, it ends within seconds of waking, when promise 4 doesn't yet bind that box, but the counter doesn't say when.
The cure is probably to leave out of a request's wait any time for which the box was stopped, as the gate's own queue does.

**Behind a choked uplink, a silent holder costs up to 10 s. Not fixed.** Lateness is excused for eight times the uplink's queue, and for each holder in turn. In simulated time on `07af644`, with a standing queue of 1.3 s and the newest version behind a cut,
a read waited 20.5 s for the old version that was on its own box. That is time, and no wrong answer.

## The changes since `d9bfee2`

All were read. Beyond the above, none was found to lose data, give a wrong answer or hang.

| change | verdict |
| --- | --- |
| A starved box waits before it serves a stale version. | Sound. It ends the [last check's](earlier-audits.md#what-became-of-the-four-bugs) remaining bug. The waits are bounded in number and in turns, and what is then served is marked. |
| Rot under a running catalogue stops the box. | Sound. A reader always has the prints of the file that it sees, during a flush too. An arriving snapshot's are taken only once it is whole, so rot in those seconds could hide a row until the next start. |
| Guesses share 32 dials. | Sound. It applies only above 64 sites, never to a known holder, and blames no box. |
| A write outwaits a slow ledger. | Sound. It still ends at 20 s, and nothing about an acknowledgement changed. |
| Second lookouts never dial; reads wait up to 3 s after a snapshot. | Sound. Neither can make a box fresh. |
| A box's first publish waits for its atlas. | Sound. The wait ends in 300 ms, or when the box stops. |
| Floors lean toward the publisher's site, and are levelled by count. | Sound. Only the ranking of trios changed, and not what makes a floor. |
| Superseded copies lose worth; new prices for pulls and shortcuts. | Sound. They touch only demand copies. On a full disk, a cut-off site will less often have an old version to serve. |

| existing test that was changed | verdict |
| --- | --- |
| `TestFourMachinesPlayOneRun` uses `--start-file` (`f46b061`). | **As strict about the run and its verdict.** It no longer happens to demand that the machines be ready in 35 s, which is not promised. No test now uses `--start-at`. |
| The lab preloads fewer objects at once (`eab2c8d`, `f7ef05d`). | **No checker or timed event changed, but the lab is gentler.** That preload was the only large burst of publishes, and had starved the leader. A run that passes now says nothing of such a burst, and publishes still pass no gate. |
| `TestASoundStoreIsNeverStopped` calls the patrol's look itself. | As strict: the same look, with a false alarm now a failure of the test. |
| The delivery tests' rig, `peertest` and the lease's test. | As strict. They gained a hook or an argument, and behave as before unless it is used. |

No existing scenario of the fault check, no rule of its judge and nothing in the simulation was changed.

## What no check covers

- **Refusals, deletions and cookies above 72 boxes,** and so detours and the limit on guesses' dials on real processes under faults, except as [SCALE.md](../docs/SCALE.md) tells.
- A shortage of CPU together with kills or lost disks; a flood of publishes; a client without `Prefer: wait` behind a choked uplink.
- A thief who knows the protocol, and abuses the requests that it is allowed.
- HTTPS and HTTP/2 under faults, a clock that stands still through a pause, and an upgrade between two different releases.
