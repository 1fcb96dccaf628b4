# The outside check, with streams, HTTP/2 and slow boxes

An independent check, by a model that wrote none of the product, of the new ports, ready answers, standing orders, the catalogue's store,
expiry by tick, copysets and the graceful stop. [The check](../../lab/promises/README.md) gained live streams and feeds, TLS, SIGTERM and slow boxes.
No run found a wrong byte, a lost version, or a client that went backwards against a promise. Three bugs cost time, and one was still there at `562af34e`.

## Every run

Each had 3 cores, but 31005 had 7 and 31007 had 4. From 31004 on the disks were in memory. "Busy" is the seconds with no idle core, in which a missed deadline proves little.

| commit | seed | what | reads | writes | busy | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `9384404d` | 20271 | 4x2, the check unchanged | 256,239 | 5,537 | 140 | **Broken:** a flood took a box to 530 MB. The rule was outdated. |
| `ec44a5a0` | 31001 | 4x2, TLS; wipe, stop, slow, roll, churn, cut | 165,300 | 9,426 | 139 | **Broken:** 57 wrong refusals and 153 needless stale marks (1). Also 3,713 false alarms: the check had not set its bucket's expiry. |
| `81e06556` | 31002 | | | | | Stopped before it began, to mend that. |
| `5d5908f1` | 31003 | 4x2; opening, blackout, forgotten, slow, old, receipts, rot | 162,648 | 11,872 | 132 | Held. |
| `439fb0c7` | 31004 | 5x2, TLS; slow, repaired, surplus, two-old, recovery, full, shifting | 231,067 | 18,993 | 347 | **Broken:** 166 late repairs (2), and 5 refusals (4). Also 9 false alarms: the check misread `put`'s new wording of 507. |
| `bd0d3540` | 31005 | 4x2, TLS, about 400 publishes a second; wipe, cut, roll | 95,794 | 91,178 | 22 | Held. |
| `bd0d3540` | 31006 | 4x2, TLS; lopsided, pause, slow, hang, clock, voters, old, rot, stop, theft, retire, give-up | 235,633 | 16,793 | 296 | **Broken:** 3 reads hung (3), and a box stopped (5). |
| `562af34e` | 31007 | 5x2, TLS; slow, shifting, old, surplus, roll, full, wipe | 263,081 | 19,667 | 127 | Held. |

## What broke

1. **A box whose syncs took 200 ms fell seconds behind the ledger,** and refused names that had not changed. Each confirmation brought its own run of entries, and each run
   waited for its own sync. Mended in `0d80ca5b`. Slow disks broke nothing in 31004 and 31006.
2. **A wiped holder was refilled late:** 64 s or more after it could reach a copy. The judge filed this as starvation, but the cores had room for the last 20 s.
   The likely cause is that any copyset with a former holder was fetched at 1.5 MB/s. Changed in `562af34e`. In 31007 the slowest repair took 47 s. Seed 31004 was not run again.
3. **Reads through an origin hang while the pulling box's syncs do,** at other boxes too. The judge filed this as starvation as well. The stacks show failed publishes
   waiting for the kept copy's sync, with no deadline, in `tee.discard` (`internal/custody/keep/publisher.go`). That code is older than these changes. It was mended afterwards, in `81b9c1f4`.
4. **In a cut after a forced recovery, three clients with cookies were refused old versions.** Each had seen 39 newer names or more. That fits
   [the limit of 25](../../docs/reference/never-backwards.md), which the judge doesn't know, and was not taught.
5. **A box whose catalogue rotted stopped,** as documented. It does so by a panic, which the judge also counts as a crash. No other log has one.

Once, in 31004, a restarted voter logged `stopped voting`, as its seat "was lost meanwhile". It had a new one 10 s later.

## A rule that was replaced

`bounded` keeps its flood, and its limit of 268 MB. A port's room now follows the machine's memory, so the flooded box is given `GOMEMLIMIT=288MiB`,
which makes that room the former 80 MiB. It held in 31003. That setting may also hasten the collector, and no rule now bounds a box on a large machine.

## Changed tests, read and not run

| test | verdict |
| --- | --- |
| The ledger's forger (`1367212d`) | As strict. It still fails if nothing was forged. |
| Doubt on a link (`38d10fe3`) | The same assertions and timing. It no longer covers a cut just after a doubt that was cleared. |
| Nothing of custody's is relayed (`38d10fe3`) | Looser by one kind, the hint of a silence. A forged hint can't make a box that answers silent, or a dead one heard. But it does more than start probes: the first that is missed counts as 15 s. So a thief can turn a real outage of 15 s, or 5 s with one copy left, into copying. A co-holder's own report does the same. |

## Not checked

- Commits after `562af34e`. Networks of over 10 boxes, and so deep trees of orders, and registrars. The high rate on real disks.
- `unfooled` and `rescued`, which neither opening exercised. A thief in an order's tree.
- Held reads of low-latency HLS. Abandoned puts in HTTP/2. Lossy links. Upgrades. Cuts of power.
