# Expectations, packs and write-offs, on real boxes

An independent check, by one who wrote none of them. Networks had 4 to 12 boxes.

## Found and mended

Each has a test that failed before, in `lab/e2e/expect/losses_test.go` unless another is named.

| what happened | mend |
| --- | --- |
| `--wait` exited 0 over a pack that had rotted while its box was off, and a cut then gave 503. | A prefix is hashed when it is declared, after a start, after any loss, and daily. It is not whole until then. |
| Five deploys of 16 MB outgrew a share of 60 MB, since dropped files stay for a day. Room went by name, so `index.html` lost. | Dropped files take only spare room. |
| A stand-in's leases ended when the lead returned, not when that had the pieces. In a cut they were lost. | It keeps them for ten minutes. |
| A disk that hung for 8 s in a cut cost 5 of 18 objects for good. | A stalled read hides a piece, and drops nothing. |
| A box that could write nothing fetched its part again and again: 17 MB in 20 s, for a prefix of 0.54 MB. | A fill counts only what has been written. |
| A fetch did not ask a lead that it passed over as slow. Shown in `internal/read/locate` only: four tries on real boxes broke no read. | It asks slow site-mates. |
| By reading: `--wait` took a site for whole 5 s after it had last been, even if it had since lost a box. | That rule is gone. Only names first published after the wait began may be lacking (`shares_test.go`). |

## Held

- Chromium got a whole redeploy in a cut, after twice the disks in other reads, at a metered and an unmetered venue, also with both behind NAT.
- Expectations: 1,500 small files in a private bucket, nested prefixes, a live stream that expires, erasures, a rollback, an origin's file, a drain,
  floor copies that leave, two paused boxes that return as a cut begins. A private `503.html` goes only to a good link.
- Packs: an upgrade with a full `demand/` kept 154 of 160 objects, and going back emptied it. `--disk-mb` went from 60 to 30 to 10.
  A box was killed as its pack shrank for publishes of 22 MB. No byte was wrong, no disk was over its limit, and every floor was whole.
- Undo over an origin, and erasure of a repeat, in mid-upgrade and after it. With a trusted holder off, and then all killed,
  what a rule erased was in the trash of three boxes or more, and what a publisher erased was nowhere.
- Reservations: of 45 publishes of 3 MB onto trusted disks of 12 and 30 MB, the two that were taken each had a kept copy, and no staged file was left. The same with one holder on 0.3.0.

Not tried: a box that joins, a box that is really slow, the console, write-offs across a snapshot or a restore.

## Readers during a fill

Three boxes behind 100 Mbit/s, on packet links, on four cores of their own. 200 reads of 50 kB a second, of which one in eight missed. Each turn was 10 s.

| turn | calm p99, ms | in a fill | the fill's Mbit/s |
| --- | --- | --- | --- |
| 1 | 66.5 | 66.6 | 17 |
| 2 | 63.8 | 65.7 | 18 |
| 3 | 61.9 | 62.5 | 18 |

That is within 3%, but the fill is slow: a box asks for about one chunk in each round trip.
