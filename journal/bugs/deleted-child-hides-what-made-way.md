# deleted-child-hides-what-made-way: a deleted name below a file kept a service from having that file fetched again

**Found by** an independent tester of the fix for [service-folder-is-asked-of-the-origin](service-folder-is-asked-of-the-origin.md), which caused it.

**Showed.** `fares/1` had been deleted, and `fares` had made way under the quota. A service was told that there was no such file.

**Cause.** Any record below a name made it a folder, even a deletion.

**Fix.** Only a name that is not deleted does.

**Test.** `TestDeletionsMakeNoFolder` in `internal/read/origin` fails without the fix. The case passes.

**Cost.** Such a look goes through the deletions below the name, as the service's listing does.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. It read the change, and found nothing.
