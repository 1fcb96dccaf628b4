# resume-at-an-origins-host-name-asks-the-origin: the Go client can't resume at the host name of a bucket with an origin

**Found by** an independent tester.

**Showed.** Each resume had the origin asked for `?version=N`. The client began again, or took the origin's refusal for the box's.

**Cause.** The client adds that query to every resume, and at a host name a box leaves it to the origin.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueADownloadResumesAtTheHostNameOfABucketWithAnOrigin` in `client` is expected to fail. Its box is a stand-in, so it would not notice a fix in the box.
