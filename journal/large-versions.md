# Large versions

A version of over 256 MiB was refused. It had to fit three disks, and its hash list one message. Now it is a list of parts of
16 MiB, each an ordinary staged version, so no file is larger than before and custody is unchanged.
[The design](../docs/design/custody.md#large-versions) has the rules. A first build is in [large-files.patch](large-files.patch). This one keeps its
cutting, its reading and its S3 store, and replaces its half of the ledger.

## Decisions

Only the first build and this one were built. The other rivals were rejected by reasoning.

| question | chosen | rival, and why not |
| --- | --- | --- |
| Where is the list of parts? | In the record, at about two bytes a part. Links, excerpts and backups then carry it with no code. | A table of its own, as in the first build: a deploy could not link it, and a late box was never sent it. In a file: a seek would wait for two fetches. |
| What is the version's record? | An ordinary one with no file. The places that took a size for a file now ask `FileBytes`. | A link, as in the first build, which no scan for files meets. It can't be staged, so it can't be a deploy's file. |
| What holds the parts meanwhile? | A staging, as for a deploy. | The first build's own lease, which erased without proof after a restore from images. A staged version's day of grace: 192 GiB of floor for a day. |
| What is the root? | That of any version, worked out as the bytes pass, so `deploy` needs no change. Multipart pieces come in any order, so theirs is a hash of the parts' roots. | A hash of the parts' roots for all: every client would have to know where a box cuts. |
| How are parts erased? | In their version's entry, so the trash, write-offs and freezes treat them as they do it. For 4,096 parts a commit takes 49 ms to apply and an erasure 107 ms. For the most that S3 can make, 143 and 389 ms. Each is one run on a busy machine. | A queue, as in the first build, which must remember each erasure's cause. |
| What counts toward the quota? | The parts until the commit, and then the version in their place. | The parts throughout: an origin's version would not make way as one. An origin's parts count for nothing: [they evicted too soon](audits/stagings-and-large-versions.md). |
| What is a part called? | Its version's name and its place. | The name alone: leads go by name and stripe, so a site would keep all of it on four boxes at most. |
| What if one part of a `PUT` fails? | It is sent again from memory. A box has four buffers, and never makes an upload wait for another's. | No buffer, as in the first build, where 4 of 18 uploads through a fault got 503. |
| A body of unknown length? | One file, which becomes the first part. | Parts from the start: anything up to 256 MiB must be one file, and would be copied twice. |
| Where do S3's pieces wait? | On the box, synced, until they outgrow a file or the disk. | In the staging from the start, where any box could go on with them: every small multipart upload would be copied twice, and format 5 needs the box's store anyway. |
| A multipart upload after a restart? | It is in doubt. The ledger settles that, since it remembers each completion for a week. For an older upload the name's versions do, and it gets `NoSuchUpload` if one has been both published and erased since it began, as any did at first. Unless its client comes back, the box leaves it to its lease, since the disk may be an image. | A note before each completion: an old disk would lack it. A staging for every upload, which its completion ends: that is exact for ever, but costs each a commit or two, and a recovery would end small uploads too. |
| Parts of unknown fate? | Each unbroken run becomes one version in `lost+found`. | One for each part: up to 4,096 commands to erase one upload. |
| Whose quota do those take? | That of `lost+found`, until a release uses the file again. A row marks each, since the file keeps its name. | Their own bucket's, as at first: after a leader's death the second try got 507, and `status` did not say that `lost+found` had anything. |
| Small parts for tests? | An overlay at build time, as for wrong clocks. | A flag: no test switch lives in the product. |

## What went wrong

- A retry waited for the part before it. On a link with time for one part, the part after it took the link, and the upload failed. A retry now has the link to itself.
- Each try of a part has its own label. With one label for a place, a try that committed late would have replaced the one in the list.
- On an uplink of 50 Mbit/s, `aws s3 cp` of 600 MB failed. The completion moves the first pieces off the box, which took longer than the tool's minute, and its retries were refused at once.
  A repeated completion now waits for the first, and the upload takes 133 s. `put` takes 123 s. To move those pieces earlier would send no fewer bytes, and was not built.

## Measured

4 GB onto twelve boxes with disks of 2 GB, with a holder killed. Each is one run on tmpfs, on a machine with a load of about 150.

| | `put` | `aws s3 cp` |
| --- | --- | --- |
| upload | 95 s | 90 s |
| reading it all | 32 s | 41 s |
| most memory of the publishing box, and of any other | 180 and 93 MB | 136 and 108 MB |
| 160 seeks of 200 KB: median, 90th percentile, worst | 6.0, 59 and 70 ms | 5.2, 59 and 62 ms |
| the same in files of 50 MB, by turns | 5.4, 57 and 71 ms | 5.2, 58 and 147 ms |

Six `put`s of 300 MB at once took their box to 209 MB. Small publishes beside them took 0.5 to 0.9 s.

## Checked

- `TestSoakWithLargeVersions` passed with seeds 1 to 5, the last on packet links with a site behind NAT: 11 storms, 4,600 parts and 340,000 reads. In each, an upload that met a fault left parts in `lost+found`.
- `lab/e2e/large` has a backup and a restore, a drain, an erasure, quotas, a deploy and a rollback, `expect` in a cut, origins, and a multipart upload through a restart.
  With `-tags faults` it also restores a backup from the middle of an upload, and joins the version from `lost+found`.
- Once each, with parts of the real size and ordinary boxes: the leader's death and a 12 s cut of the publisher during a `put`; S3's copies, undo and ranged download; expiry into the trash.

## Left

1. Nothing over 4 GB was run. `lab/promises` and `lab/sim` make no large versions.
2. A `put` whose own box dies begins again from the start.
3. An origin's first reader waits for the whole fetch.
4. Only the first part inherits the demand for the version before.

## The details, as built in 0.4.0

A version of over 256 MiB has no file. Its record lists **parts** of up to 16 MiB, each a staged version with its own floor, so repair, backups and placement see only parts.
[The box](../internal/custody/large) cuts the body as it comes, and one entry commits the list. A body of unknown length keeps its first 256 MiB as one part.

- A `PUT` tries a part again for 30 s. A box has memory for four such parts, and any others get one try.
- A refused or broken upload's parts are erased at once, and a dead box's after 40 s, or 80 minutes if multipart. After an election they go to [`lost+found`](../docs/guides/lost-and-found.md) instead.
- A read that has reason to doubt [makes sure of every part](all-the-parts.md).
