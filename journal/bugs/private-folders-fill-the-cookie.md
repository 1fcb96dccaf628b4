# private-folders-fill-the-cookie: after 25 new private names, a cut-off box refused a client the names that had not changed

**Found by** an independent check of the fix for [service-folder-goes-missing-in-a-cut](service-folder-goes-missing-in-a-cut.md), which caused it.

**Showed.** A link's holder read 25 new names, each five folders deep. A cut-off box then gave 503 for all of 40 others that it had. The guarantees allow that only after about 60.

**Cause.** Every folder on the path was noted if the bucket was private or had forgotten a name, or the version was lent. So one name took the room of six.

**Fix.** That part is undone, for services too. Only a folder that the box knows to have been a file is noted, and none for a plain read of a private name.

The older bug is open again in those cases. This one was worse: it needed only deep folders, it refused a client nearly everything in a cut, and it [locked browsers out](longer-cookies-lock-out-behind-nginx.md) with no fault at all.
That one needs a cut, a deleted file whose name has become a folder, and a service that opens it as a file. Two other ways were weighed. To note the folders only where a bucket has a service leaves this bug there.
One entry for all of a bucket's folders would have services [refuse deleted files](service-refuses-a-deleted-file.md) again.

**Test.** `TestSixtyNamesInDeepFoldersHoldNoOtherNameBack` in `internal/frontend/web`, which fails without the fix in each of the three cases. On real boxes all 40 were served after 50 new names.
The test that every folder is noted is now the older bug's, which is expected to fail. The test of a private name's cookie now compares a folder that was a file with one that was not.

**Cost.** The older bug.

**Attack.** An independent check read the change and ran its tests, but no real boxes. The new test fails without the fix. The test of a private name's cookie still fails if only the folders that were files are noted, so it guards the secret as strictly.
The test that every folder is noted was not wrong. Its cases are kept in the one that is expected to fail, which passes with the fix undone. So that change is sound as the record of an undoing, and no more.
