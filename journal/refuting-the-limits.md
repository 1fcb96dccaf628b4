# Trying to refute the limits

**Problem.** A review of the design called twelve known issues unavoidable, and a part of a thirteenth. An independent check tried to cure each, without breaking
a promise. A refusal counts as a cure, unless it falls on a client that is owed an answer. All of this is by reading and reasoning, but for the two fixes.

**Result.** Three were refuted in part. One of those is now mended as far as it can be, one is narrowed, and that and the third stay open, with fixes to try. The others stand, and are in
[the guarantees](../docs/GUARANTEES.md#what-all-of-them-assume). The argument that failed was the same each time: it showed that the *worst* case looks like a good one, and the row covered more.

## Refuted in part

| bug | what the argument missed | what stands |
| --- | --- | --- |
| [A box that is put back whole](bugs/k17-restored-image-serves-a-deleted-file.md) | Only an image has the same bytes as a power cut. Files that `cp`, `tar` or `rsync` put back have new times of birth. **Built:** such a box waits for a leader. On real processes it gave 503 where it had served the deleted file. | An image of a file system. A TPM's counter or a hypervisor's generation ID would show one, but no box can be assumed to have them. |
| [A slow clock](bugs/k40-slow-clock-prolongs-a-link.md) | A neighbour's date was rejected since it may be a lie, but a lie is harmless if the date only ever refuses. **Built** for site-mates, whose reads a thief can spoil anyway. Asking only the parent was tried first, and missed one box of six. **Built too,** but not tried on real hardware: a machine can know that it has no clock. | A lone box whose clock runs, and is wrong. Revoked certificates, until it catches up. Both are in [security](../docs/SECURITY.md#private-buckets). |
| [Revoking a silent box](bugs/revoking-a-silent-box-misses-its-orphans.md) | Other boxes may have heard its count. And the ledger knows when there has been a recovery, which is when orphans matter. **Built** with neither: the refusal lasts until the recovery is confirmed. | The files of a box that told nobody. |

The birth time is used alone. An inode's number was rejected, since some file systems change it at each mount, and a box would then refuse after a mere power cut.
Within one boot a new birth time is ignored, since the note in memory is exact.

## Those that stand

| bug | tried | why it stands |
| --- | --- | --- |
| [A liar as the third disk](bugs/k10-stolen-box-says-it-has-synced.md) | Ask for the entry back, or for a hash of it. Wait for the third trusted box. | A thief answers from memory, or syncs and then deletes. A dead trusted box looks like a late one, so waiting stops every write at one death. The guarantees said "in reach", but a late box counts as absent too, and they now say so. |
| [A power cut on a slow disk](bugs/power-cut-on-a-slow-disk-takes-back-a-served-version.md) | Note the served version on the other disk, or at a site-mate. Refuse every version that is known to be superseded. | A note only turns the older version into a 503 for every client, where promise 4 owes it. Promise 3 is for clients that remember, and they are refused already. |
| [No room for last copies](bugs/repair-leaves-no-room-for-last-copies.md) | A larger reserve. Let a last copy take the place of another version's third. Make third copies as cache. | Any reserve ends at some death. The second breaks promise 5. The third never makes a floor whole, against promise 8. Trusted boxes' two copies remain. |
| [A restore that can't hear](bugs/restore-gives-up-what-boxes-behind-nat-have.md) | Summon the box through a NAT relay. Refuse while any hidden box is silent. | A running relay follows the same ledger, and is asked itself. With none, no packet can pass. The command already stops without `--force`, and a second flag would be needed just as often. |
| [A proxy that hides a leaving](bugs/proxy-hides-an-abandoned-write.md) | Fence every write at its arrival. Do so only for requests with `Via` or `Forwarded`. | Rivals that wait would get 503, and a TCP proxy adds no header. A proxy that holds the whole request defeats every fence. |
| [An unawaited write](bugs/k06-unawaited-last-write-is-dropped.md) | Go by when the kernel received its bytes, or by TCP's timestamps or keepalives. | A write that was abandoned on a broken link arrives late too, with a new timestamp, and must undo nothing. HTTP/1.1 has no ping in line with its requests. The write that loses was never acknowledged. |
| [An edit during an upload](bugs/s3-copy-postdates-anothers-upload.md) | Keep the early date when the two versions' sizes differ. Refuse an upload whose name was copied meanwhile. | The first suits `aws`, but a mirror that goes only by dates then misses the upload, with no edit at all. By the second, a periodic copy would shut out a slow publisher for good. |
| [A first range that comes last](bugs/s3-first-range-comes-last.md) | Refuse a bare first range of an overwritten name too, since its later ones would fail anyway. Refuse bare ranges in a cut. | The Go SDK sends just that first range, and pins the rest. The second breaks promise 4, and a publisher's read is confirmed already. |
| [A small cookie jar](bugs/odd-cookie-jar-goes-backwards.md) | A fixed few cookies, shared by hash. The box's position in each. A lower count for a full jar. | Two answers in flight come from boxes that don't know of each other, and the jar may keep the older. Only asking the leader at each read is safe, against promise 4. A lower count refuses sound jars in a cut. |
| [An unknown guard](bugs/deploy-publishes-what-an-unknown-guard-covers.md) | Search every text for known directives. Refuse every file of unknown type. | Both refuse manuals and downloads, and searching has leaked twice. Neither sees the usual guard, which is in `/etc` or a dashboard. |

[A range after the end of an upgrade](bugs/end-of-upgrade-lets-an-s3-range-join-two-versions.md) did not end with [format 4](retiring-format-4.md): its disks still open, and they have no note of which
names were forgotten. Such a name looks like a new one, so the only cure is to refuse stock tools every large file of that bucket for good. It needs a download that began under 0.2.0,
and is resumed over a day after the upgrade. It is now a limit too.
