# Deferred batches

## The problem

At 50 publishes a second, following the ledger took 1.9% of a core from an ordinary box. The limit is 0.2%, and the aim was 0.6%.
A box whose readers meet fresh rewrites [asks for batches of 100 ms](fewer-messages.md), and its orders end some sooner, so it took 14 a second.

**Result: about 1.4%, so the aim is missed.** A box as a whole takes 4 to 8% less from deferring, and about 1% less from cheaper batches. Stale reads and the p99 did not change beyond their spread.

The load is a corner of the target, as in [the cost of format 7](cost-of-format-7.md), on five shared cores, with disks in memory unless stated. In a *twin*, two stadiums of eight
get the same reads at once, and run different builds. A ratio is the old build's CPU over the new one's. One build against itself gave 1.00, with 13 and 32 stale reads
of 16,330, since the second stadium is always the staler. Its p99 moves by up to 3 ms from run to run.

| where it went, by `perf`, at 4045cec2 | % of a core |
| --- | --: |
| applying 50 entries, 65 µs each, in cold caches | 0.37 |
| the log and `progress`: two syncs and six other calls a batch | 0.23 |
| the signature | 0.19 |
| decoding the run, and each command twice | 0.13 |
| watchers, fences and the watch for outages | 0.13 |
| the summary's row | 0.06 |
| polls, proofs and children, and the rest | 0.14 |
| what has no frame of the ledger's: receiving, waking, and the threads that a sync rouses; by subtraction | 0.65 |

## Which pushes can wait

A deferred push is unverified and unsynced, and nothing sees it. A look-up of one of its names has it taken first. The question was what else must.

| prototype: also taken at once | ratio | reads within 1 s of a publish that took over 10 ms, old and new | p99, ms |
| --- | --- | --- | --- |
| any series that is ordered here | 1.02 | 14, 24 | 23.4, 23.4 |
| that, and any name read here in the last 10 s | 1.02 | 14, 21 | 23.7, 23.0 |
| nothing | 1.07, 1.09 | **14, 67; 17, 61** | **17.2, 24.7**; 22.4, 22.5 |
| a name for which the box leads its site | 1.05, 1.08 | 11, 15; 17, 14 | 23.8, 24.5; 22.4, 22.0 |

[The prototype](deferred-batches-variants.patch) applies to 77e7a146, and `LAZY` chooses among these. The first two rows are of its first form, on 4045cec2.

- **Orders alone ended about eight pushes a second,** even with only the lead ordering feeds. So the first two rows gain nothing.
- **With nothing taken at once, the guesses come late.** A lead fetches a rewritten name's new version when it applies the record, and 4% of these reads come within 600 ms of a publish. They became far reads.
- **The first prototype doubled stale reads,** and I took that for a cost of deferring, and nearly gave it up. It had a hook in the reader, and ready answers never get there. So the hook is now in the ledger's
  look-ups themselves, and a ready answer looks its name up at any position.

**Built:** the last row, and also an ordered feed, whose readers are polling and should not wait for a sync.

| twin | ratio | stale, new and old | p99, new and old | wake-ups, new and old |
| --- | --: | --- | --- | --- |
| 1 | 1.06 | 16, 37 | **26.7**, 25.3 | 497, 524 |
| 2, with the stadiums exchanged | 1.04 | 30, 15 | 23.3, 25.1 | 509, 528 |
| 3 | 1.08 | 17, 29 | 19.1, 21.6 | 507, 534 |
| 4, on ext4 | 1.08 | 15, 27 | 20.9, 21.9 | 625, 699 |
| 5 | 1.04 | 17, 28 | **26.1**, 23.5 | 518, 531 |

Messages and the ledger's bytes are the same, since every push still comes. A box keeps at most 128 entries aside.

### Why no promise depends on it

A run is deferred for the time of a long batch, less that of a short one. So whatever does not look a name up, such as a watcher, is no later than at any box with long batches.
A cut changes nothing, since a timer takes the run. A kill loses only what nobody was shown. A box with a child defers nothing, so only verified entries are passed on, and nor does a trusted box.

### What it costs

- A read that names a deferred entry waits for its check, sync and apply. Reads within 1 s of a publish took up to 0.4 ms longer on average.
  Nothing is deferred after a sync of over 5 ms. If the disk turns slow just then, the read waits 50 ms, and gets what the box has.
- `View.Newest` and the listings may now wait that long, where they never waited.
- A site of four or fewer should gain little, since most pushes have a name that the box leads. Nor does a parent gain, or a ledger of under five entries a second. Only sites of eight were timed.

| one run each, without and with | |
| --- | --- |
| a match night of 24 boxes | 31.9, 29.8 s of CPU; p99 5.3, 4.9 ms; 125, 105 stale |
| the twins' load, with four kills, two pauses, a wipe and a cut of 7 s | no promise broken in either; 82, 62 failed; 617, 631 stale |

## Cheaper batches

| | gain, % of a core | |
| --- | --: | --- |
| The summary's row is written only at a checkpoint. | 0.06 | Built. Its deletion still counts towards the next cut, as in 0.4.0, or two releases would cut at different entries. |
| Drafts read only an entry's fixed fields, and a token is read once. | 0.04 | Built. Both gains are from profiles, being too small for a twin. |
| [Stored multiples of the trusted boxes' key](deferred-batches-fixed-key.patch). | 0.14, with the parcels' checks | Taken back: a verifier of our own at the root of trust is not worth 1.5% of a box. It took 21 µs against 51 when warm. With the two above, twins gave 1.03, 1.04 and 1.03. |
| The two syncs in turn, with no run in `progress`. | 0.04 | Not kept: every entry would be a sync later. |
| Only `progress` is synced with each batch. | 0.14 | Only timed, by leaving the log's sync out. A power cut, with rot in `progress` or an old image of it, would take back what was shown. |

The last two are single twins with no readers and ten batches a second, less the 7% by which one build differed from itself there.

## Publishes

Ten boxes took 300 a second, two runs each, in turn.

| | 4045cec2, now; in memory | 0.4.0, now; on ext4 |
| --- | --- | --- |
| median, ms | 129, 126; 126, 129 | 128, 129; 129, 128 |
| p99 | 213, 207; 208, 212 | 219, 219; **228**, 212 |
| the leader, % of a core | 30, 29; 30, 30 | 41, 42; 35, 36 |
| another trusted box | 25, 23; 23, 25 | 30, 30; 28, 29 |
| an ordinary holder | 7.8, 6.6; 6.8, 7.3 | 8.4, 8.2; **8.9, 8.8** |

What a holder pays beyond 0.4.0 is [each small copy's own sync](bugs/failed-write-back-is-taken-for-synced.md), as was suspected. In a profile those took 150 µs a publish, or 0.45% of a core
at each of the ten. A promise needs them.

## What stands in the way

In the last twin, the ledger's own frames took 0.8 to 1.1% of a core at a leaf, against 1.1 to 1.2 without deferring, and 1.7% at the site's parent. The 1.4% is the 1.9, less the twins' gain and the cheaper batches. It was not traced again.

- **The entries themselves take about 0.5%,** with their decoding and watchers. Each writes seven rows, in cold caches, and no function has a tenth of that. The limit counted 20 µs an entry, which is the warm price.
  Fewer rows would take a new format.
- **Fourteen pushes still arrive,** and wake the box, so that it knows their names.
- **A box leads an eighth of the names in a site of eight,** which is six entries a second. With the timer, the beat and the reads, it probably still takes half of its pushes or more. A stadium's boxes should take about four a second, which was not measured.
- **Each batch that is taken syncs two disks,** and so rouses two more threads. One sync would do only for a weaker promise.
