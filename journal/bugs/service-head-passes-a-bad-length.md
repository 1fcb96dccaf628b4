# service-head-passes-a-bad-length: a service's malformed length was passed on in answer to a HEAD

**Found by** an independent tester of the fix for [service-head-says-empty](service-head-says-empty.md), which caused it.

**Showed.** The box sent `Content-Length: abc`, `-1`, or two that differed, if the service wrote that.

**Cause.** The service's header was kept as it was.

**Fix.** It is parsed, and is left out unless it is one number.

**Test.** `TestAHeadHasTheLengthThatItsServiceGives` in `internal/service` has two more rows, which fail without the fix. The case passes.

**Cost.** None.

**Attack.** An independent check read the change, saw both new rows fail without it, and ran the case on real boxes. The test's older rows are as they were. Nothing was found.
