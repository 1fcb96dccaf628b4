# service-folder-goes-missing-in-a-cut: a cut-off box told a service that a folder was missing, below which its client had read

**Found by** an independent check of the fix for [service-refuses-a-deleted-file](service-refuses-a-deleted-file.md), which caused it.

**Showed.** A deleted file's name became a folder beyond a cut. A service read a file below it, or listed a folder there. For the same client, the cut-off box then said that the folder did not exist, where it had refused.

**Cause.** The cookie noted a folder only when it was opened, or the one above it was listed.

**Fix.** Whatever a service finds, the cookie notes each folder on its path whose name has been a file's.

**Open.** A plain `GET` below the folder notes only the object. If a service then opens the folder's name as a file, a cut-off box still says that it is missing. No object goes backwards, and a `stat` or a listing is refused.
A cookie's six bits for a name's folder are too few to go by, since they would refuse deletions that a box owes. Noting the folders at every `GET` would add a look in the catalogue for each, and has not been tried.

**Test.** `TestABoxThatIsCutOffNeverSaysThatAFolderIsMissingBelowWhichAServiceHasRead` in `internal/service`, which fails without the fix. `TestKnownIssueNorOneBelowWhichTheClientHasReadWithNoService` is expected to fail.

**Cost.** A look in the catalogue for each folder on the path of what a service opens, and an entry in the cookie for each that was once a file.

**Attack.** An independent check saw the test fail without the fix, and the case pass once on real boxes. A client that had read only elsewhere was still told that a deleted file was missing.
