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
| What is the version's record? | An ordinary one with no file. Eight places that took a size for a file now ask `FileBytes`. | A link, as in the first build, which no scan for files meets. It can't be staged, so it can't be a deploy's file. |
| What holds the parts meanwhile? | A staging, as for a deploy. | The first build's own lease, which erased without proof after a restore from images. A staged version's day of grace: 192 GiB of floor for a day. |
| What is the root? | That of any version, worked out as the bytes pass, so `deploy` needs no change. Multipart pieces come in any order, so theirs is a hash of the parts' roots. | A hash of the parts' roots for all: every client would have to know where a box cuts. |
| How are parts erased? | In their version's entry, so the trash, write-offs and freezes treat them as they do it. For 4,096 parts a commit takes 49 ms to apply and an erasure 107 ms. For the most that S3 can make, 143 and 389 ms. Each is one run on a busy machine. | A queue, as in the first build, which must remember each erasure's cause. |
| What counts toward the quota? | The parts until the commit, and then the version in their place. | The parts throughout: an origin's version would not make way as one. |
| What is a part called? | Its version's name and its place. | The name alone: leads go by name and stripe, so a site would keep all of it on four boxes at most. |
| What if one part of a `PUT` fails? | It is sent again from memory. A box has four buffers, and never makes an upload wait for another's. | No buffer, as in the first build, where 4 of 18 uploads through a fault got 503. |
| A body of unknown length? | One file, which becomes the first part. | Parts from the start: anything up to 256 MiB must be one file, and would be copied twice. |
| Where do S3's pieces wait? | On the box, synced, until they outgrow a file or the disk. | In the staging from the start, where any box could go on with them: every small multipart upload would be copied twice, and format 5 needs the box's store anyway. |
| A multipart upload after a restart? | It is in doubt, and the name's versions settle that. Unless its client comes back, the box leaves it to its lease, since the disk may be an image. | A note before each completion: an old disk would lack it. |
| Parts of unknown fate? | Each unbroken run becomes one version in `lost+found`. | One for each part: up to 4,096 commands to erase one upload. |
| Small parts for tests? | An overlay at build time, as for wrong clocks. | A flag: no test switch lives in the product. |

## What went wrong

- A retry waited for the part before it. On a link with time for one part, the part after it took the link, and the upload failed. A retry now has the link to itself.
- Each try of a part has its own label. With one label for a place, a try that committed late would have replaced the one in the list.

