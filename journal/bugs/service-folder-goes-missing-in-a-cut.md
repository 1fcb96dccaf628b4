# service-folder-goes-missing-in-a-cut: a cut-off box told a service that a folder was missing, below which its client had read

**Found by** an independent check of the fix for [service-refuses-a-deleted-file](service-refuses-a-deleted-file.md), which caused it.

**Showed.** A deleted file's name became a folder beyond a cut. A service read a file below it, or listed a folder there. For the same client, the cut-off box then said that the folder did not exist, where it had refused.

**Cause.** The cookie noted a folder only when it was opened, or the one above it was listed.

**Fix.** Whatever a service finds, the cookie notes each folder on its path whose name has been a file's.

A plain `GET` below the folder still noted only the object, and so did a `PUT`. They now note those folders too.

**Open.** A cookie lacks the folder if the box that served the name can't tell that it was a file, because it has yet to hear of that or has forgotten it. So it does after a plain read of a private name, whose reader may not be told.
A cut-off box then says to a service that the folder is missing. No object goes backwards, and a `stat` or a listing is refused. Noting every folder in those cases was tried, and [undone](private-folders-fill-the-cookie.md).

The other side was tried too, and not kept: the cut-off box refused unless it could rule out that the client had read below the name. A cookie has only hashes of names, so it can rule out nothing that is ahead of it, not even by bucket.
On real boxes that ended the wrong answer. But a client that had read one new name anywhere was refused a deletion that the box had, 20 times in 20, which is [service-refuses-a-deleted-file](service-refuses-a-deleted-file.md) again.
Kept to private buckets, it refused 10 in 10 there, and does nothing for the other two cases.
No rule at that box alone can be right. With `app` private, a read of `app/notice/179/95895` leaves the very cookie that a read of `app/fares` would have, and only the second client is owed "no such file" for `app/notice`.
A mend needs a cookie that tells what lies below a name without an entry for each folder, which is a new format.

**Test.** `TestABoxThatIsCutOffNeverSaysThatAFolderIsMissingBelowWhichAServiceHasRead` in `internal/service` and `folders_test.go` in `internal/frontend/web`, which fail without their fixes.
`TestNorOneBelowWhichTheClientHasReadWithNoService` was expected to fail. It makes a `GET`'s cookie by hand, and now puts the folder in that. On real boxes the service said "No such file" after a `GET`, and now gets 503.
`TestKnownIssueAClientRemembersAFolderOfWhichTheBoxCannotTell` in `internal/frontend/web` is expected to fail.

**Cost.** A look in the catalogue, of 1.4 µs, for each folder on the path of what a service opens. A read pays that only if its folder is not among the last thousand or so, or its version is newer than that look.
An entry in the cookie for each folder that is noted.

**Attack.** An independent check saw the test fail without the fix, and the case pass once on real boxes. A client that had read only elsewhere was still told that a deleted file was missing.
A later check had eleven clients read or publish below such a folder on real boxes, with a `HEAD`, a range, conditions and a version among them. A cut-off box told none that it was missing, where the build before told all.
But it refused a client all of 40 unchanged names after only 25 new ones, each five folders deep in a private bucket (`private-folders-fill-the-cookie`).
The test that was expected to fail now writes the folder into the cookie by hand, and passes without the fix, so alone it is not as strict. `folders_test.go` covers that step, and fails without it.
After part of the fix was undone, an independent check read that services note just what they did in 3bf9247d, and saw the test that is expected to fail pass in all three cases with that part put back.
