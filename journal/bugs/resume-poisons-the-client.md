# resume-poisons-the-client: a resume at a cut-off box left the Go client asking for a version that doesn't exist

**Found by** an independent tester of the clients and connectors.

**Showed.** At a host name, a read of version 27 was broken off, and resumed at a box that knew only an earlier deletion. The client then demanded version 28 of every box, for good.
If that box had a shorter version, the read failed with 416.

**Cause.** A host name ignores `?version=`, so the resume had no bound. Any 404 to it was taken to mean that the version had been released, and so had a successor.

**Fix.** A resume sends `If-Range`, which a box that is behind refuses. A 404 that has a number counts only as that number, and a 416 begins the read again.

**Test.** `TestAResumeAtASiteThatIsBehindCostsOnlyATry` in `client`, which fails without the fix. The tester's script passes.

**Cost.** None.

**Attack.** An independent tester read the change and ran the first script again, and found nothing. Its test fails without the `If-Range`.
