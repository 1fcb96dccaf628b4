# Backup and restore

The only backup was an image of each disk. Putting images back can fork the ledger, and nothing can tell it from a power cut. Copying buckets out by S3 loses version numbers, releases, variants and settings.

## What a backup is

The catalogue's pages as a snapshot cuts them, under a trusted box's signature, and each version's bytes as a plain file named for its hash. Pages end at rows that are picked by their keys, so those are incremental too.
A small snapshot file is written last, and nothing is changed or deleted, so there is no lock, and no state but the store's own listing.
The signature means that whoever can write to the store can't add a box or a token. Pruning was left out: it needs a lock that S3 doesn't give, and a new prefix does as much.

## Versions that are released during a run

| option | result |
| --- | --- |
| Leave them out, and release them at the restore | A name that was replaced would come back deleted, since its successor is after the catalogue. |
| Have holders keep files for a backup | A lease in custody, and a dead backup holds disk until a timer ends it. |
| Take a new catalogue, and go round again | Each round costs the whole catalogue, and the longer a round, the more it misses. It is used only when the log has been trimmed. |
| Take the signed entries since, and their files, until one position is whole | **Chosen.** A round costs only what was published during the last. |

With 64 writers that each released the version before as soon as the next was acknowledged, four of them of 2 MB, four runs in a row took 0.7 to 0.9 s each.
The first, of 338 MB, took 6.3 s, after two that were killed, and with its box killed under it. The rounds are bounded at 200, after which the run is partial, and says so.

## Putting the bytes back

| option | result |
| --- | --- |
| Each box reads the backup | Every box needs its keys, and ordinary ones could read private buckets. |
| Publish again | New version numbers. |
| Give one box each copy, and leave the rest to repair | Paced for a box that can't be sure that the others are gone: 50 copies a second, after a grace. Not timed. |
| Give a trusted box a copy, and have it ask the holders at once, and let go | **Chosen.** No new message between boxes. It costs a fourth write, and letting go has three holders read theirs again. |

The second step works on a running network too, so it also brings back a version whose three disks were lost, with no new epoch.

## Times

Six boxes in three sites on three cores of an AMD EPYC, with the test and the links on the same cores, and one disk that other work shared. One run each of
`go test ./lab/e2e/backup -v -run GivenSize -versions N -bytes N`.

| versions | backup | the next, with 1% more | ledger restored | boxes ready | bytes restored |
| --- | --- | --- | --- | --- | --- |
| 1,000 of 10 KB | 2.5 s | 0.13 s | 0.16 s | 1.0 s | 7.0 s, 143 a second |
| 20,000 of 10 KB | 13.6 s | 0.83 s | 0.55 s | 2.3 s | 112 s, 181 a second |
| 40 of 50 MB | 7.0 s, 284 MB/s | 0.37 s, for one more | 0.13 s | 1.9 s | 31 s, 65 MB/s |

A restore is three to eight times slower than a backup. At that pace two million small versions would take three hours. Every byte crosses one box's uplink up to three times,
and on new machines each copy also needs a name in the ledger, of which one box may ask for 100 a second. Neither limit was measured.
Each run imports the whole catalogue into a temporary file, and lists the whole store.

## The S3 client

The AWS SDK's, which the tests had already: about 100 lines of ours, and 2.6 MB more in the binary (39.0 to 41.5 MB, with the rest of this work). The project's own Signature V4 code only verifies,
so using it meant writing a signer, retries, paging and XML. The SDK's configuration package is left out, so no profile or metadata service is ever read. It has been tried only against another Tidewater.

Two surprises. `aws.AnonymousCredentials`, set for one call, did not make it anonymous, so the test for a public bucket passed nothing until the credentials were nil.
And the only credentials that an operator has kept may be of a box that was revoked since, which no history lets recover. Hence `init --from`.

On three cores, 20,000 versions of 10 KB took 14 s to back up and 113 s to restore (`go test ./lab/e2e/backup -v -run GivenSize -versions 20000 -bytes 10000`, one run).
