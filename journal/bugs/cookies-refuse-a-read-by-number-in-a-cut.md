# cookies-refuse-a-read-by-number-in-a-cut: after a burst, cookies refuse `?version=N` in a cut

**Found by** an independent tester.

**Showed.** A client that had read 120 names at once got 503, "this client has read a site at this host name". Others were served.

**Cause.** A burst holds a client to one position for every name, which counts as its host name's. That bound alone applies to a read by number too.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueABurstsCookiesDoNotRefuseAReadByNumberInACut` in `lab/doors` is expected to fail.
