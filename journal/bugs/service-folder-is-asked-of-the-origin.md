# service-folder-is-asked-of-the-origin: an origin's page hid a service's folder

**Found by** an independent check of the fix for [service-loses-what-made-way](service-loses-what-made-way.md), which caused it.

**Showed.** Once something had made way, a service that listed `/objects/lines` had the origin's page `/lines` fetched, and got "Not a directory". With the origin down, the call failed.

**Cause.** A service looks for a file of a folder's name first, and any missing name might have made way.

**Fix.** The origin is not asked, for a service, about a missing name that has others below it.

**Test.** `TestTheOriginIsNotAskedForAServicesFolder` in `internal/read/origin`, which fails without the fix.

**Cost.** A file that has a folder's name, and has made way, is that folder to a service until someone reads it directly.

**Attack.** An independent check saw the test fail without the fix, and the case pass. On real boxes, a file that had made way was "no such file" to a service if the only name below it was a deletion,
in 3 runs of 3. The build before fetched it again (`deleted-child-hides-what-made-way`).
