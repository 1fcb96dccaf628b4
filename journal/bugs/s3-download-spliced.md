# s3-download-spliced: `aws s3 cp` exited 0 with a file made of two versions

**Found by** the independent reviews of `903b918`.

**Showed.** A cut-off site had all of an old version and the first third of the new. The tool sent no `If-Match`, and got the thirds from
v20, v19 and v19.

**Cause.** Each range got the newest version that had that range in reach, and a `HEAD` went by one byte.

**Fix.** Over S3, a `HEAD` or a range of a name with an older version gets the newest that is in reach whole. If none is, it gets only the
newest. That leaves a cut that begins or heals during the download. So a box remembers which version each client's download in parts began
with, and refuses a part that a cut would make of another. It now does so after a publish too, if the download looks in every way like a tool's: it began with a `HEAD`,
its parts are of whole mebibytes, and it has had another part or the size has changed.

**Open.** A download is still spliced if its parts go to different boxes. No box can mend that.
The part's request is then the very same as a new reader's range, and the box has seen nothing that tells them apart. To refuse it would be to refuse every large range
in a cut, and after every publish, against the fourth promise. A tool that sends `If-Match` is safe. [More was mended later](s3-splice-guard-forgotten.md).

**Test.** `TestThePartsOfADownloadAreOfOneVersionFromTheCutsFirstMoment` and `TestIfNoVersionIsWholeADownloadGetsPartsOnlyOfTheNewest` in
`internal/read/delivery`, and `TestACutThatBeginsOrHealsDuringADownloadFailsItAndSplicesNothing` in `internal/frontend/s3`, which fail
without the fix. So does `TestAPublishDuringADownloadFailsItAndSplicesNothing` there. The case now gets the old version, whole.
`TestKnownIssueADownloadThatChangesBoxIsNotSpliced` is expected to fail.

**Cost.** One more round trip for an S3 `HEAD` or range of an overwritten object that is not all on the box. A download that a cut or a publish
interrupts must be begun again. A reader that looks like such a tool and is none is refused the new version's parts for five minutes, or for one if it sends a `HEAD`.

**Attack.** Independent testers found four more ways to splice: see [s3-splice-guard-forgotten](s3-splice-guard-forgotten.md).
An independent tester later published during a download in parts, on real boxes with no fault. `aws s3 cp` was refused, but
`aws s3 sync`, which sends no `HEAD`, exited 0 with a file of two versions, in 2 runs of 2. See [s3-sync-spliced-by-a-publish](s3-sync-spliced-by-a-publish.md) and [s3-sync-spliced-by-a-cut](s3-sync-spliced-by-a-cut.md).
