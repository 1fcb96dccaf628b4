# s3-download-spliced: `aws s3 cp` exited 0 with a file made of two versions

**Found by** the independent reviews of `903b918`.

**Showed.** A cut-off site had all of an old version and the first third of the new. The tool sent no `If-Match`, and got the thirds from
v20, v19 and v19.

**Cause.** Each range got the newest version that had that range in reach, and a `HEAD` went by one byte.

**Fix.** Over S3, a `HEAD` or a range of a name with an older version gets the newest that is in reach whole. If none is, it gets only the
newest. That leaves a cut that begins or heals during the download. So a box remembers which version each client's download in parts began
with, and refuses a part that a cut would make of another. It now does so after a publish too, if the download looks in every way like a tool's: it began with a `HEAD`,
its parts are of whole mebibytes, and it has had another part or the size has changed.

**Open.** A tool that sends `If-Match` is safe. One that doesn't can still get a wrong file in these ways. In each, the box is sent just what
an innocent reader would send, who is owed the new version by the fourth promise. It must answer the two alike, so no rule keeps both promises. Where the innocent reader is rare, [it is refused](s3-guard-refuses-a-reader.md). Here it is not.
1. The rest goes to another box. There it is a new reader's range. To refuse it would be to refuse every large range in a cut, and after every publish.
2. A publish comes, and the tool sent this box no `HEAD` or listing. A player reads one range and, 10 s after a publish, the next.
3. A publish makes longer an object of whole mebibytes, between the tool's `HEAD` and its first part, and another client with its address and key then asks for the size. The tool's last part is the other's middle one.
4. Such a client's `HEAD` comes between a broken `GET` and its repeat. That is how a tool begins again.
5. Bytes are lost after the box has handed all of them to its kernel. The rest is then a range that follows a finished read.
6. The box has forgotten the download. It does after five idle minutes, or one after another `HEAD` or a restart, or after 1,024 other readers. A download that has paused looks like one that was given up,
   so a memory with no end would refuse that address for ever, and any other can be outlasted. [After a restart](s3-restart-and-longer-version-splices.md), another client's `HEAD` is enough.
7. The parts are not of whole mebibytes, and are under 5 MiB or it is a publish that comes. A player asks for just such ranges, one after another.
8. The tool's only part is `bytes=0-`, it is broken off, and a publish comes before the repeat. [Every player asks so](s3-player-refused-after-a-sync.md).
9. [Another copy of the tool](s3-neighbours-range-ends-the-guard.md), with its address and key, asks for just the parts that it lacks. That is one download that has finished, and then a new reader's range.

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
