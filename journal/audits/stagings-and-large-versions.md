# Stagings, large releases and large versions

An independent check, by a model that wrote none of them.

## Found and mended

| what happened | cause | mend |
| --- | --- | --- |
| A large `PUT` got 201 with parts on two boxes. It would have with none. | A part's floor was checked only as it was saved, perhaps hours before the commit. | A census of all the parts, where every door joins them. A short one is saved afresh from another copy. Waiting for repair was the rival: that takes 30 s to begin, and one thief could refuse every upload. |
| An origin's large answer evicted its bucket's files, its own last version too, and might then never commit. | Each part was admitted as a fetch. | They count for nothing, and the version makes way at its commit. The price: a network that is full to its reserve refuses such a fetch. |
| A long read could go on with another file's bytes. | It looks each part up by number as it comes to it, and voters that are put back from images give numbers again. | It checks that its latest part is still the same upload. Shown with a false catalogue only. |
| A rollback brought back an erased file. | An interrupted deploy held its bytes, and the rollback took a record for proof that it was not erased. | A version of the name must lead to it. |
| `rm --prefix lost+found/` emptied the listing, and freed neither disk nor quota. | No rule erases anything there. | It is refused without `--erase`. |
| In mid-upgrade, `uploads --abort` said "there is no box called". | It proposed an entry that the format lacks. | It answers 404 itself. |

## Held

- Random histories of stagings, releases, parts, erasures, expiry, elections and recoveries: 40, and 100 more with sweeps of four steps. References matched a fresh count
  after each step, a box that began from a snapshot had the same rows, and nothing was left at the end.
- 384 ranges around the ends of parts, conditions, a key of 1,024 bytes. No part could be read or erased by its name or number.
- `aws s3 cp` up, across and down, a copy in one request, and an undo. Erasing them emptied every floor.
- Four deploys of one bucket at once, rollbacks, and `rm --prefix` beside a deploy and a retention rule. Odd and empty prefixes.
- A deploy that was killed, backed up, restored on empty disks and run again sent only the rest.
- Deploys of 700 files and rollbacks by both builds' commands: beside `3984dbec`, after going back to it, and after the upgrade. The catalogues were equal.
- With every copy of its early parts deleted, a `PUT` now gets 503 and leaves nothing.
- The uploader's death: its parts were erased, or went to `lost+found` if it led. Eight `PUT`s at once through a holder's death.
- A release of 4,000 files with `expect`, a cut, a paused box, an S3 listing, and a rollback beside a drain. A token for another bucket could not list uploads, abort or delete.

## At full size

One run each, after the mends, on tmpfs and 24 shared cores at a load of about 40. The boxes of the 4 GB runs had disks of 2 GB.

| run | result |
| --- | --- |
| 4 GB by `put`, and by `aws s3 cp`, with a holder killed at the start | 69 and 47 s. No box passed 186 MB. Seeks: 4.8 and 4.0 ms at the median, beside 5.0 and 3.8 in files of 50 MB. |
| The same, with a holder of 1 GB killed at 95% | Both succeeded, 19 and 24 s after the kill. |
| 200,000 tiles | Deployed in 70 s, and one redeployed in 16 s, where 10 is the aim. The slowest hit took 76 ms, where 50 is the aim. |

Not tried: a million files, and a restore from images on real boxes.

## Not mended

Five rows are in [the known issues](../../docs/known-issues.md). To make sure of every part in a cut would cost each seek up to 4,096 searches, when boxes can least afford it.

By reading only: a multipart upload's notes name its parts by number, name and size. After a restore from images, another upload of that name could have such a number.
