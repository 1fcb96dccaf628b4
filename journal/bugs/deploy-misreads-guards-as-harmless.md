# deploy-misreads-guards-as-harmless: `deploy` read nine guards, and passed them

**Found by** an independent tester.

**Showed.** Among them were `!*/` and braces in an ignore list, Apache's settings read as nginx's, a proxy, a redirect of a clean URL and an empty list of roles.

**Cause.** [What counts as harmless](deploy-publishes-what-an-unknown-guard-covers.md) was too wide, and some things that could not be read counted as nothing.

**Fix.** Those are narrower. An unread pattern, a directive with no end and an empty list all count.

**Test.** `TestADeployStopsAtWhateverOfAnotherServersItDoesNotKnowToBeHarmless` in `internal/cli`.

**Cost.** None.
