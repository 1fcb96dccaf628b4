# S3 reads: confirmed, dated by the ledger, and with no memory at the box

**Problem.** S3 tools heed no mark of staleness, go by dates, and some join ranges without `If-Match`. A box guessed from each reader's
address, key and earlier requests what it was about to do: `s3/splice` (527 lines) and `s3/shown`. Fourteen bugs were mended in that guard,
and six were open. Each rule refused some honest reader, and no rule helped a download that changed box.

## A publisher's read

| option | result |
| --- | --- |
| Serve the old version, marked stale, and refuse that client's later deletion (the former way) | `rclone moveto` deletes its *local* source, which no box can refuse. |
| Refuse when the lease has run out | Leaves the first 7 s of a cut. |
| **Confirm with the leader, or 503** | Taken. It costs a round trip to the leader, shared by all who wait. Riders, presigned URLs and keys that can't publish there still get old versions in a cut. |

An ordinary box can't check the signature, so it goes by the role of the key that is claimed. A false claim only refuses its own sender.
Listings, tags and a copy's source use the same call, `api.Confirm`. A copy used to commit an empty entry for this.

## Ranges

| option | result |
| --- | --- |
| The guard | Refused new readers for up to five minutes, and missed nine ways of splicing. |
| Nothing, as at MinIO | Debian 12's `aws` 2.9 exits 0 with a file of two versions. |
| Always refuse an unpinned range of a name that has had another version | No splice by ranges, but that `aws` can download no large object that was ever overwritten. It is `--pinned-ranges`, and off. |
| **Refuse for 8 s after a version that had stood for a minute is replaced** | Taken. Any box can tell, from the record alone. A download that asks for a part in those 8 s fails, and a slower one can still splice. |

The ledger writes the window into the record as it applies it (`object.Dating`). Walking back through the name's versions was tried on paper:
the version that had stood may have been released, or be two publishes back, and "in doubt, refuse" would refuse a playlist for ever.
Only requests that are signed in the header are refused. A presigned URL is mostly a player's, whose seeks are new reads.

## Dates

An upload's date must be its start, or a sync misses a file that changed meanwhile. But then a mirror's copy of the old version, made during the upload, was
newer than the new version. So a copy has its source's date, and a version is at least 1 ms after its predecessor. Since dates now rise, a condition on one needs only
the record's own flag for a shared second, where it used to look at 64 earlier versions.

**Cost.** About 8 bytes in each stored record, and none in the log. `aws s3 sync --exact-timestamps` keeps only whole seconds, so it downloads again what has not changed, as it does from MinIO.
