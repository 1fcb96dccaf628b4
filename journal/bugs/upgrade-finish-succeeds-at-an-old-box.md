# upgrade-finish-succeeds-at-an-old-box: an old box had nothing to finish, and said that it had

**Found by** an independent tester of the operator's tools.

**Showed.** The command exited 0, and the ledger kept its format.

**Cause.** It named no format, and believed any 204.

**Fix.** It asks each box for its formats, passes over older builds, and reads the format back.

**Test.** `TestAnUpgradeIsNotCalledFinishedOnAnOlderBuildsWord` in `cmd/tidewater`.

**Cost.** None.
