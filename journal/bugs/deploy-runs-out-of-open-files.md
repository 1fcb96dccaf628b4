# deploy-runs-out-of-open-files: a deploy of many files fails under a low limit of open files

**Found by** an independent tester.

**Showed.** With 6,000 files and a hard limit of 1,024, it ended with "too many open files".

**Cause.** The uploads under way grow to 512 whatever the limit, and each holds a file and a connection.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueADeployKeepsWithinItsLimitOfOpenFiles` in `internal/cli` is expected to fail.
