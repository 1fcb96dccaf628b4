# syncs-count-against-a-publishers-link: slow disks make a burst of large uploads wait

**Found by** an independent check of the fixes.

**Showed.** With syncs of 2 s, 64 uploads of 3 MB took 32 s, where they had taken 11. In one run of two, three got 503.

**Cause.** An upload counts toward [its publisher's backlog](thin-publisher-acknowledges-nothing.md) while its holders sync.

**Open.** No fix has been tried.

**Test.** None yet.

**Cost.** None.
