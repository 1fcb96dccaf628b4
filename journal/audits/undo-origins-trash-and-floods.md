# S3's undo, origins, the trash, floods and retries, as users meet them

An independent check of `1ac46f30`, on three to five real boxes that shared three cores of a crowded machine. Each trial ran once.

## What failed

| trial | result |
| --- | --- |
| Undo in a bucket with an origin | A withdrawn file came back for good. [Mended](../bugs/s3-undo-adopts-an-origins-file.md), and [an upload over a fetched file can't be undone](../bugs/undo-over-an-origins-file-leaves-404.md). |
| `rm --version` after an undo | The bytes stay under their other number. [Open](../bugs/undone-file-outlasts-its-erasure-by-number.md). |
| An HLS playlist with variables | It passed its segment. [Mended](../bugs/playlist-with-variables-passes-its-segment.md). |
| A rollback to rules with a pasted character | The code refused it. [Mended](../bugs/pasted-character-bars-a-rollback.md). |

## What held

| mechanism | trials |
| --- | --- |
| Undo | A private bucket stayed private, also once deleted. A takedown stayed until its purge. Four rival writes and four rival erasures ended rightly. At a full quota an undo got 507 and changed nothing, and one request erased every version. Twice the box was killed while it copied 30 MB, and the retry finished the undo. A deployed file was undone, and the next deploy replaced it. A rule of three versions lost none, though it may if it runs between the repeat and the erasure. |
| Ranges | 206 if every version had the same bytes. 412 if other bytes had been undone or erased. |
| Origins | A 304 that was `private`, had another ETag, or had a new lifetime and an `Age`. 90 private redirects at three boxes each went to one reader. So did 128 beside a box on 0.3.0, which gave its own readers 502, and kept a version's first `max-age`. |
| Playlists | At both ports: escapes, a byte-order mark, and DASH by number, by time and by absolute URL. An unlisted upload held up only a compressed or a long playlist. |
| Trash | With disks of 40 MB, nine abandoned and three refused uploads of 20 to 36 MB cost no file. A stopped, a running and a paused box were revoked without `--force`, and one was drained. No file was lost. |
| Floods | 4,000 writers for 20 s, by HTTP and S3, and then by TLS with HTTP/1.1 and 2. Another box served all 13,729 and 11,949 acknowledged writes. The rest got 503, and a publish worked again as soon as each flood ended. |
| Idempotency-Key | Six tries at three boxes, during each of two deploys that renamed the module, wrote once. Retries after a rollback got their first answers. |
| Other servers' settings | Six names, in odd cases and folders, failed a deploy, and passed with `--harmless`. |

## Not tried

NAT and late boxes. Undo beside expiry, or killed between its two commits. A copy whose client has left. A real encoder in a flood.
A revocation that the trash refuses, or of a box that lies. The trash of a retired origin. `lost+found`.
