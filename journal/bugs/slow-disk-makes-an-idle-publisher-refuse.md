# slow-disk-makes-an-idle-publisher-refuse: one holder's slow disk had an idle box refuse publishes

**Found by** an independent check of the fixes.

**Mended** in the mechanism of [one-slow-sync-makes-an-idle-publisher-refuse](one-slow-sync-makes-an-idle-publisher-refuse.md).
