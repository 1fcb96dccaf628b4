# The catalogue's store: segments that are their own snapshot

## The problem

With [bbolt](ledger-catalogue.md), each flush read the whole file to [guard against rot](catalogue-rot.md), and rewrote a page for each scattered row. A box that the log had left
behind fetched the whole catalogue, which only a trusted box could sign. The target is 5 million names and 1,000 publishes a second. [The design](../docs/design/catalogue.md) says what was built.

## Three stores

[One program](catalogue-on-pebble.patch) gave each the same rows: a record of about 170 bytes, and a name. It flushes after every 60,000 publishes, and costs are scaled to 1,000 a second.
*Live* parts expire after 20 s. *Tiles* replace names at random. Pebble 2.1.7 had no log of its own, and had the segments' buffer in front. Each figure is one run, on ext4 and three busy
cores, so CPU is good to a factor of two. Pairs are at 500,000 / 5 million names. The segments are as first built, before the changes below.

| | bbolt | Pebble | segments |
| --- | --: | --: | --: |
| live: % of a core | 7.3 / 17.1 | 3.9 / 4.5 | 3.6 / 2.8 |
| live: GB written a day | 8.5 / 8.6 | 10.9 / 9.8 | 5.9 / 6.4 |
| live: peak RSS in MB, with bbolt's mapping | 346 / 2,124 | 106 / 133 | 40 / 49 |
| tiles: % of a core | 5.2 / 17.8 | 5.9 / 13.5 | 4.6 / 6.5 |
| tiles: GB written a day | 243 / 650 | 53 / 111 | 54 / **350** |
| start, in s | 0.3 / 5.3 | 0.01 / 0.01 | 0.08 / 0.12 |
| a name's record, at random, in µs | 8 / 10 | 22 / 49 | 15 / 23 |
| disk at the end, in MB | 364 / 2,037 | 82 / 671 | 144 / 1,121 |
| the program's size, in MB | 3.8 | 19.4 | 5.4 |

The 350 is of five minutes that included a merge of everything, which that load brings about every half hour. Pebble spreads that work, and compresses. bbolt looks up fastest.
Segments won on what Pebble can't give: its files differ from box to box, so catching up by difference would need a second structure to hash.

Two other ways to find the difference were only reasoned about. Hashes of ranges of keys fail because scattered names touch every range. Sending the rows that changed since a position can be verified only by a
homomorphic hash, which would be cryptography of our own.

## What each later change gained

A real box that holds and reads nothing, at 1,000 expiring publishes a second. The rows were being made cheaper at the same time, so the CPU's fall is not all the store's.

| | % of a core | GB a day | peak MB |
| --- | --: | --: | --: |
| as first built, with a cut at 24 MB | 22.6 | 72 | 123 |
| searches stop at their prefix, dense deletions merge at once, a cut at 40 MB | 12.6 | 43 | 151 |
| the buffer packs its rows into shared arrays, a cut at 32 MB, and 5 million names | 6.0 | 23 | 118 |
| a cut at 40 MB, and records in copysets | 6.7 | 19.5 | 111 |

The wrong guess was that deletions are cheap. They are small, so they never outweighed the segment that they emptied, and each search for a new live part stepped over all the expired ones.
They also filled the buffer, and each cut writes everything that is alive. Rarer cuts would write less still, but a start replays up to one whole interval.

## On real processes

Three trusted boxes were given their names offline, and committed records with no bytes, with repair switched off. The box that was measured ran the product unchanged, on ext4. All shared three cores.

| | 500,000 names | 5 million |
| --- | --: | --: |
| a join, the worst of three | 2.7 s, 75 MB of memory, 90 MB fetched | 7.2 s, 82 MB of memory, 885 MB fetched |
| a start, with a cold page cache | 0.7 s, 37 MB | 0.5 s, 41 MB |
| the same at 1,000 publishes a second, the worst of four | | 3.4 s, 97 MB |
| back after ten minutes of 1,000 expiring publishes a second, one run | | 10.6 s from its start, 11 MB received |

That return just misses 10 s. It had its snapshot after about 3 s, and spent the rest on the entries since that checkpoint. Ten minutes of publishes that all stay were not measured.

The box's 6.7% of a core misses the target of 4%. Three quarters of it is in applying entries, spread over decoding, searches and puts, with no one hot spot.

## Loans stay

The plan was to delete them. With lending switched off, a site that had missed 22 MB of records fetched 30 MB after its heal:

| uplink | a new version was first served after | with loans |
| --- | --: | --: |
| 20 Mbit/s | 14 s, which held reads can wait for | |
| 5 Mbit/s | **51 s** | 4 s |

No store can send what changed in 10 s over a link that is too thin for it. So visibility needs an answer for one name, and that is a loan.

## The details, as built in 0.4.0

The leader puts in the log the hash of the manifest that most voters have saved. A box that has another fetches the pages that differ. Until then it acknowledges no write, deletes no file,
denies no name, and marks its answers stale. In a network that began before format 4, a box also holds writes and deletions until its first comparison.

Every box keeps the whole catalogue, in a store of its own (`internal/ledger/tables`).
The ledger's entries alone decide its layout, so boxes that have applied the same entries have the same *pages*, and the store is its own snapshot.
A checkpoint's *manifest* lists the pages' hashes, and a trusted box signs it. Readers wait for no change.

### Limits

Scattered erasures make a merge rewrite most of the catalogue, whenever a fifth of it has been replaced. A box that was away just then fetches most of it.
