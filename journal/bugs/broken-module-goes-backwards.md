# broken-module-goes-backwards: a client whose call had failed on a new module was then given the old one

**Found by** an independent check of what services' cookies record, by reading. It was then shown in a test.

**Showed.** A service's new version was no module that could run, and a call got 404. With that answer's cookies, a cut-off box ran the version before.

**Cause.** Only a version that ran was put in the answer's header and cookies. Nor was a deletion, or its stale mark, if it was the box that runs the service that told of it.

**Fix.** Such a refusal has the version that it is of, as a deletion's 404 has for a read.

**Test.** `TestAClientThatHasSeenANewModuleFailIsNotGivenTheOldOne` in `internal/service`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester replaced a service with junk, then with an empty module, and then deleted it, calling it at four boxes each time. A cut-off box refused
all twelve answers' cookies and numbers, and still ran the old version for a client with neither.
