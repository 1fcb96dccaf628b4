# s3-download-spliced: `aws s3 cp` exited 0 with a file made of two versions

**Found by** the independent reviews of `903b918`.

**Showed.** A cut-off site had all of an old version and the first third of the new. The tool sent no `If-Match`, and got the thirds from
v20, v19 and v19.

**Cause.** Each range got the newest version that had that range in reach, and a `HEAD` went by one byte.

**Fix.** Over S3, a `HEAD` or a range of a name with an older version gets the newest that is in reach whole. If none is, it gets only the
newest. That leaves a cut that begins or heals during the download. So a box remembers which version each client's download in parts began
with, and refuses a part that a cut would make of another.

**Test.** `TestThePartsOfADownloadAreOfOneVersionFromTheCutsFirstMoment` and `TestIfNoVersionIsWholeADownloadGetsPartsOnlyOfTheNewest` in
`internal/read/delivery`, and `TestACutThatBeginsOrHealsDuringADownloadFailsItAndSplicesNothing` in `internal/frontend/s3`, which fail
without the fix. The case now gets the old version, whole.

**Cost.** One more round trip for an S3 `HEAD` or range of an overwritten object that is not all on the box. A download that a cut
interrupts must be begun again. A publish during a download still splices it for such a tool, as on AWS, and so can a change to a box on the
other side of a cut.
