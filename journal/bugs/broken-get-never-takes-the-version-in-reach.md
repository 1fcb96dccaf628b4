# broken-get-never-takes-the-version-in-reach: a read failed though a box had a version for it

**Found by** an independent check of the promises.

**Showed.** The Go client's first box died in mid-transfer. Its second was cut off, and had the version before. `get` exited 1, and worked when it was run again.

**Cause.** Once it had a byte, the client asked only for the rest of that version.

**Fix.** If every round of that fails, and a box has refused it, the read begins again, once. Nothing had been handed over.

**Test.** `TestAReadThatNoBoxCanResumeTakesTheVersionInReach` in `client`.

**Cost.** Such a read can take twice as long to fail.
