# one-slow-sync-makes-an-idle-publisher-refuse: one slow sync had an idle box refuse publishes

**Found by** an independent check of the fixes.

**Showed.** Ten seconds after a sync of 6 s at one holder, 12 of 16 uploads got 503.

**Cause.** [The bound on a publisher's backlog](thin-publisher-acknowledges-nothing.md) took any slow call for a full link.

**Fix.** It doesn't if a call of like size to another site was prompt meanwhile. If every other site's holder is slow, it still can't tell.

**Test.** `TestOneHoldersSlowSyncIsNotTakenForAFullLink` in `internal/custody/publish`.

**Cost.** None.
