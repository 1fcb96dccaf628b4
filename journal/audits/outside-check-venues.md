# The outside check, with NAT, metered sites and lines of writes

An independent check, by a model that wrote none of the product. [The check](../../lab/promises/README.md) gained sites that take no connection,
routers that forget connections, new addresses, metered sites, riders' ranges, `top`, drains from another box, and throngs that write one name.
No run found a wrong byte, a lost version, a broken floor, or a client that went backwards against a promise.
One promise about the order of writes was broken, and was mended. Findings 4 to 8 were not.

## Every run

All had live streams, and all but 52005 had relays (`TIDEWATER_WARM_PEERS=4`). Disks were in memory. Each had 4 cores, but 52006 and 52008 had 8.
Those marked * shared the machine with a whole CI. Two seeds were run again, each only after a change to the product.

| commit | seed | what | reads | writes | findings |
| --- | --- | --- | --- | --- | --- |
| `27424a4b` | 52001 | 5x2, TLS; pause, hang, shifting, voters, kill, slow, roll, clock, wipe, receipts, theft, retire | 586,298 | 22,216 | 5, 6 |
| `b814bafe` | 52002 | 6x2, NAT; metered, rebind, cut, move, wipe, roll, kill, pause, drain | 345,603 | 17,939 | 2, 8 |
| `be362550` | 52003* | 6x2, NAT, TLS; voters, blackout, clock, forgotten, recovery, shifting | 294,338 | 15,883 | 4, 7 |
| `66e0abfe` | 52004* | 6x2, NAT; two-old, cut, churn, old, lopsided, repaired, give-up | 252,490 | 14,327 | only false alarms |
| `66e0abfe` | 52005* | 5x2, TLS; opening, rot, surplus, full, forgotten, retire | 341,411 | 19,010 | 1, 4 |
| `026341ed` | 52002* | as before | 353,592 | 18,868 | 1 |
| `8ac62ddd` | 52006* | 5x2, TLS, `-part-rate 500`, which made about 430 writes a second; roll, kill, cut, wipe | 124,216 | 94,329 | 1 |
| `efd03341` | 52007* | 8x2, NAT, TLS; rot, cut, hang, receipts, full, slow, surplus, voters, rebind, stop, theft, drain | 429,976 | 24,650 | 1 |
| `6c5fc263` | 52008 | 14x2, NAT; wipe, cut, move, clock, kill, metered, shifting, blackout | 393,239 | 17,157 | 1, 3, 5 |
| `7c150421` | 52009 | 6x3, TLS; opening, lopsided, two-old, move, old, rebind, churn, retire, give-up | 296,326 | 16,476 | 1, 5 |
| `7c150421` | 52010 | 10x2, NAT; move, two-old, roll, recovery, lopsided, repaired, old, pause, retire | 322,290 | 19,938 | 1, 7 |
| `9fc41bf8` | 52011 | 5x2, TLS; churn, slow, receipts, pause, roll | 173,749 | 9,024 | 6 |
| `933858a5` | 52008 | as before | 384,027 | 16,520 | **Held.** |
| `933858a5` | 52012 | 6x2, NAT, TLS; clock, old, churn, cut, pause, receipts, rebind, wipe | 234,946 | 12,646 | 8 |

## What broke

1. **A put whose client had left replaced versions that were committed after it left** (P67), when four or more writes of a name went as one step. It needed no fault, and came 1 to 5 times in a run.
   The proof is a deletion of another name, sent after the leaving, with a lower number. Such steps were removed in `39698288`, and no later run has shown it.
2. **Just after a home was cut off, hidden boxes took each other for out of reach** (P16). One read was refused, and two got an older version. Mended in `a9e68681`.
3. **That mend held reads for 6 s for each version that they tried,** if a hidden holder was cut off together with its home. 145 stale answers took over 8 s, and three then got an older version than one in reach.
   Changed in `933858a5`. The same seed then had 2 such answers, and broke no promise. A read that meets two lost homes in turn is still [a known issue](../../docs/known-issues.md).
4. **A box that is 20 MB of log behind takes 10 to 16 s to catch up, on uncapped links** (P15, P16, P24). The guarantees allow that only on a thin one. Five reads of a private bucket got 503 after 9 s.
   Over 10 s after a heal, five pages got 404 in place of their fallback, two signed reads got 503, and 256 answers were needlessly marked stale.
   The likely cause is that a poll brings at most 256 KiB in a round trip (`internal/ledger/follow/window.go`). Both runs that played this fault showed it.
5. **Six ranges got 412 up to a second after their 8 s** (P70), at boxes that had just been cut off, paused or restarted. Four fit the documented limit for a box that hears late.
   Two were at a box that was restarted in a cut, with a wrong clock. No 412 that was due was missed.
6. **With a slow leader and a slow disk of its own, a box gave six of a publisher's signed reads 503,** after the 1.5 s of `internal/api/confirm.go`. The contract allows that answer. The check's rule doesn't, and was left so.
7. **In cuts after a forced recovery, nine reads with cookies were refused old versions** (P16). Their clients had seen 45 newer names or more, and [the limit is 25](../../docs/reference/never-backwards.md).
8. **Four calls got 503 after 9 s of compiling,** with no fault. That is a known issue.

Twice, with another voter dead, a voter's drain had not ended after a minute, and was called off. No deadline is promised.

## The check's own faults

- Three false alarms came from the new clients, in 52002 to 52004, and were mended there. `unawaited` presumes one client to a name, and now leaves out throngs.
  Other clients read the name that `top` was counting. Riders asked boxes behind another site's NAT, which they could not reach.
- `caught-up` fired 16 times in finding 4. It seems to take a lent record for the box's whole position, more than 10 s after a heal or after a restart. Each answer was marked stale. The rule is unchanged.
- Two rules are stricter. `fenced` now looks at rivals that began before the leaving. Time at a low priority no longer counts as a starved machine.

## Beside the runs

- At `39698288`, a script had a service add one to two files, with `Idempotency-Key`, through 12 kills, pauses and cuts. Each of 1,018 keys took effect once, 307 answers were replays, and no call was torn or out of order.
- The change to the fault check's `saved` in `7a636912` was read, and not run. It counts a copy that the kernel reported before the look, and that went only after the release began.
  That is as strict about time as a look is. Such a copy's bytes are not read by the look.

## Not checked

- Commits after `933858a5`. On that one: the high rate, the opening, recoveries, and hung, full or rotten disks.
- Real NAT: a proxy drops the connections here. Shared private addresses, and a host whose address changes under a running box. DNS, public addresses, and outsiders. A metered site's traffic.
- Networks of over 28 boxes. Relays carried only hundreds of calls in a run, and the record doesn't show whether any was a letter or an order. Forged letters.
- `unfooled`: no box followed an ordinary one in one opening, and did not take itself for fresh in the other.
- Services' appends, secrets, fetches and cached answers. Lines of over 12 writes. Abandoned puts in HTTP/2. Lossy links, real disks, upgrades and cuts of power.
