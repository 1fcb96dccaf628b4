# service-folder-goes-missing-in-a-cut: a cut-off box told a service that a folder was missing, below which its client had read

**Found by** an independent check of the fix for [service-refuses-a-deleted-file](service-refuses-a-deleted-file.md), which caused it.

**Showed.** A deleted file's name became a folder beyond a cut. A service read a file below it, or listed a folder there. For the same client, the cut-off box then said that the folder did not exist, where it had refused.

**Cause.** The cookie noted a folder only when it was opened, or the one above it was listed.

**Fix.** "No such folder" is a listing, so a box that is behind the cookie's highest position refuses it. Noting the folders on a path came first, and could not be made right:
a box may not know that a name was a file, and a private name's reader may not be told.

**Test.** `TestABoxThatIsCutOffNeverSaysThatAFolderIsMissingBelowWhichAServiceHasRead` and `…BelowWhichAPlainReadWas` in `internal/service`, and `folders_test.go` in `internal/frontend/web`.

**Cost.** [service-refuses-a-deleted-file](service-refuses-a-deleted-file.md) is back, as a refusal in a cut.
