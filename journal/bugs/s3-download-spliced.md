# s3-download-spliced: `aws s3 cp` exited 0 with a file made of two versions

**Found by** the independent reviews of `903b918`.

**Showed.** A cut-off site had all of an old version and the first third of the new. The tool sent no `If-Match`, and got the thirds from
v20, v19 and v19.

**Cause.** Each range got the newest version that had that range in reach, and a `HEAD` went by one byte.

**Fix.** Over S3, a `HEAD` or a range of a name with an older version gets the newest that is in reach whole. If none is, it gets only the
newest. That leaves a cut that begins or heals during the download. So a box remembers which version each client's download in parts began
with, and refuses a part that a cut would make of another. It now does so after a publish too, if the download looks in every way like a tool's: it began with a `HEAD`,
its parts are of whole mebibytes, and it has had another part or the size has changed.

Any box now also refuses [a last part that was cut for another version's size](s3-last-part-of-another-size.md), with no memory of the download.

**Open.** A tool that sends `If-Match` is safe. One that doesn't can still get a wrong file in the ways below, and no fix can keep both promises.

Each way has a twin: a history in which the box is sent the same requests at the same times, with the same address, key and agent, and the last of them is a new read.
Let that come over 10 s after the publish. The twin is then owed the new version, so it may have neither a refusal nor the old bytes, and the tool may have anything but the new ones. The box can't answer them apart.
Nor can it have the tool say more, since such a tool keeps no cookie and no redirect, and compares no `ETag`. Where the twin is rare, [it is refused](s3-guard-refuses-a-reader.md). Here it is not.

| | the tool | its twin |
| --- | --- | --- |
| 1 | The rest goes to another box. | A new reader's range. Even if boxes shared their memories, which a cut would stop, this would only become one of the ways below. |
| 2 | A publish comes, and it sent this box no `HEAD` or listing. | A player reads one range and, later, the next. |
| 3 | An object of whole mebibytes grows between its `HEAD` and its first part, and a neighbour then asks for the size. | The first `HEAD` only asked whether the name exists, and the range is the neighbour's middle part. |
| 4 | A neighbour's `HEAD` comes between its broken `GET` and the repeat. | One tool begins again. |
| 5 | Bytes are lost after the box has sent them all, and it asks for the rest. | A finished read, and then a range. TCP's acknowledgements would not part them, since a proxy gives those for bytes that it then loses. |
| 6 | The box has forgotten it: after five idle minutes, or one after another `HEAD` or [a restart](s3-restart-and-longer-version-splices.md), or after 1,024 other readers. After a restart a neighbour's `HEAD` is enough. | A download that was given up, and then a new one. A memory with no end would refuse that address for ever, any other can be outlasted, and a box may come back with an empty disk. |
| 7 | Its parts are not of whole mebibytes, and are under 5 MiB or it is a publish that comes. | A player asks for just such ranges, one after another. |
| 8 | Its only part is `bytes=0-`, which is broken off, and a publish comes before the repeat. | [Every player asks so](s3-player-refused-after-a-sync.md). |
| 9 | [Another copy of it](s3-neighbours-range-ends-the-guard.md) asks for just the parts that it lacks, and not before its `HEAD`. | One download that has finished, and then a new reader's range. |

A neighbour is another client with the tool's address and key. In 1, 2, 6 and 9 the download now fails if the size has changed, the old version is kept and ended on no whole mebibyte,
and the tool names its last byte and has yet to ask for it. rclone names it, and `aws s3` does not.

[More was mended later](s3-splice-guard-forgotten.md).

**Test.** `TestThePartsOfADownloadAreOfOneVersionFromTheCutsFirstMoment` and `TestIfNoVersionIsWholeADownloadGetsPartsOnlyOfTheNewest` in
`internal/read/delivery`, and `TestACutThatBeginsOrHealsDuringADownloadFailsItAndSplicesNothing` in `internal/frontend/s3`, which fail
without the fix. So does `TestAPublishDuringADownloadFailsItAndSplicesNothing` there. The case now gets the old version, whole.
These are expected to fail: `TestKnownIssueADownloadThatChangesBoxIsNotSpliced` (1), `TestKnownIssueADownloadThatNeverAskedForTheSizeIsNotSplicedByAPublish` (2),
`TestKnownIssueASecondHeadDoesNotHideThatARangeWasCutForWholeMebibytes` (3) and, in `splice`, `TestKnownIssueADownloadThatLooksLikeANewReadIsNotSpliced` (4 to 9).

**Cost.** One more round trip for an S3 `HEAD` or range of an overwritten object that is not all on the box. A download that a cut or a publish
interrupts must be begun again. A reader that looks like such a tool and is none is refused the new version's parts for five minutes, or for one if it sends a `HEAD`.
That is [a bug too](s3-guard-refuses-a-reader.md).

**Attack.** Independent testers found four more ways to splice: see [s3-splice-guard-forgotten](s3-splice-guard-forgotten.md).
An independent tester later published during a download in parts, on real boxes with no fault. `aws s3 cp` was refused, but
`aws s3 sync`, which sends no `HEAD`, exited 0 with a file of two versions, in 2 runs of 2. See [s3-sync-spliced-by-a-publish](s3-sync-spliced-by-a-publish.md) and [s3-sync-spliced-by-a-cut](s3-sync-spliced-by-a-cut.md).
Since a download must be covered after its `HEAD`, an independent check on real boxes had a finished one hold back the next version's: if another `HEAD` came during it, or if it
had 24 streams (`s3-finished-download-holds-back-the-next`). The build before served both. Plain downloads by boto3 and rclone, and two at once, held back nothing.

**Since then.** The guard is gone: see [S3 reads](../s3-reads.md). A publisher's read in a cut is refused, and any box ends a download in the 8 s after an overwrite. A slower one without `If-Match` can splice at any S3 store, and is a limit in the reference. `internal/frontend/s3/ranges_test.go` has the tests.
