# Expiry by tick, and a publish in 78 bytes

**Problem.** The leader decoded every ruled bucket at each tick: 0.7 of a core for a million names with nothing due. A name that expired took two more entries.
At 1,000 expiring publishes a second, a box that read none of them wrote 122 GB and received 25 GB a day. The aim was 20 GB, 8 GB and 4% of a core.

## Finding what is due

| option | outcome |
| --- | --- |
| A row for each version, keyed by its due time | Not built. Setting or changing an expiry would rewrite a row for every name, on every box. |
| A cursor on the table of records, which is in order of time already | Not built. It needs no rows, but each bucket's cursor would read every other bucket's records. |
| **A timeline for each bucket, and a cursor for each period** | Taken. One short row for each record, in every bucket, and an expiry is set at no cost. |
| All of a tick's work in the tick | Not built. 10,000 names would hold the catalogue's lock for 100 ms. So the leader adds an entry for each 256 names: 1,016 entries for 1,000 publishes, where there were 2,600. |
| A horizon of time as a field of the tick | Not needed. It would be the ledger's time, except during a hold, and every box has both. |

## What one expiring publish costs a catalogue

`go test ./internal/ledger/catalog -run xxx -bench ExpiringPublish -benchtime 200000x`, on three busy cores of an AMD EPYC, one run each. It includes the flushes.

| step | µs | bytes allocated |
| --- | --: | --: |
| The first version (300,000 publishes, and no flush) | 463 | 21,155 |
| A cursor that is not due makes no search. The one for day-old deletions had stepped over every row that the expiry's had deleted. | 46 | 15,646 |
| No row for an expired name's deletion; buffers used again; no hash of a name where no version has tags | 34 | 5,805 |

Without that row, an expired name is unknown at once, and not one expiry later. So its 404 waits for a confirmation, and in a cut it is a 503. `sweep.end` has both ways.
The horizon can now be newer than a publish that came between a read's two look-ups. A client that had been given such a 404 would have refused that version for good, so the 404 is capped below it.

What is left is about 25 searches of the tables for each publish, with no single large part. **4% of a core is not reached:** 34 µs is 3.4%, and the measure's 100 hits a second take 2.8% by themselves.

## Bytes

8 GB a day is 93 bytes a publish. Its hash, MD5 and upload's id are 64 that nothing can shrink.

| a live part, in a run of 500 | bytes |
| --- | --: |
| three entries in CBOR, from the 25 GB | 290 |
| one entry in the compact form, with its position and term | 150 |
| the run deflated | 78 |

On real processes (ten boxes and a bystander on ext4, 32 cores, 1,000 a second, a 10 s expiry, one run of 40 s) the bystander received 8.5 GB a day, wrote 23 GB and took 11.8% of a core.
That was before records named a copyset, so each entry still spelled out three holders, and before the store's checkpoints were made rarer.
With both, at 500 a second on three busy cores, it received 3.5 GB (81 bytes a publish), wrote 5.4 GB and took 6.7%, where the last release has 13 GB, 70 GB and 10%. That is one run too, and neither had a large catalogue.

The row in `results` stays. It is what makes a repeated proposal harmless, and a holder's proof after an election.

## The fallback, by arithmetic

A site could skip the entries of buckets that it neither reads nor holds, given a hash for each bucket under the signed head. It would get two heads a second, of about 200 bytes
and 40 more for each bucket that changed: 0.04 GB a day for one, 1.4 GB for 200, and next to no CPU. But floor copies are spread over all boxes, so every site holds some of any
busy bucket unless copysets are also chosen by bucket. And a first read would have to fetch the bucket's rows. It was not built.
