# redirect-to-the-same-path-locks-the-clients-out: a redirect to the same path at another site passes for a step back

**Found by** an independent tester.

**Showed.** A client that had read the path failed every later read of it, and a watch went on showing the old file.

**Cause.** Both clients take any URL that ends in the name for that name, as if a proxy had redirected.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueARedirectToTheSamePathAtAnotherSiteIsFollowed` in `client` is expected to fail. The JavaScript client has none.
