# service-loses-what-made-way: to a service, a fetched file that had made way was missing

**Found by** an independent check of origins.

**Showed.** With no fault, a quota pushed out a file that a service read, and a fetched module. The service said that there was no such file, and the module got 404, until someone read those keys directly.

**Cause.** A service had the origin asked only for names that were present. One that makes way or expires leaves no record, or a deletion.

**Fix.** The origin is asked for a name that it gave and that has been deleted. It is asked for one with no record too, once the bucket has forgotten any name. To a service, its redirect means that the file is missing.

**Test.** `TestAServiceIsNotToldThatWhatHasMadeWayIsMissing` in `internal/read/origin`, which fails without the fix, and the one after it. On real boxes the file and the module were fetched again.

**Cost.** In such a bucket, each name that a service looks for in vain is a question to the origin, within the allowance for misses. Beyond that, or while the origin is down, the look fails where it used to find nothing.

**Attack.** Its test fails with the fix undone. On real boxes, an independent check found that the fix had the origin asked for a folder's name too. A page there then hid the folder
from the service, and an origin that was down failed a call that listed it (`service-folder-is-asked-of-the-origin`). In a cut the folder was listed.
