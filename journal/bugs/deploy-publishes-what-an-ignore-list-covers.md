# deploy-publishes-what-an-ignore-list-covers: `deploy` misread three patterns of an ignore list

**Found by** an independent tester.

**Showed.** `pay[-_]*.csv`, `{drafts}/`, and `*.csv` for `PAY.CSV` covered nothing.

**Cause.** Each was read in one way, and hosts differ.

**Fix.** A pattern also counts as written and in any case. One that Go calls malformed covers everything.

**Test.** `TestADeployStopsAtWhatAnyHostWouldTakeAnIgnoreListToCover` in `internal/cli`.

**Cost.** Such a list needs `--harmless` if it covers nothing.
