# syncs-count-against-a-publishers-link: slow disks made a burst of large uploads wait

**Found by** an independent check of the fixes.

**Showed.** With syncs of 2 s, 64 uploads of 3 MB took 32 s, where they had taken 11. In one run of two, three got 503.

**Cause.** An upload counted toward [its publisher's backlog](thin-publisher-acknowledges-nothing.md) while its holders synced.

**Fix.** It counts only for the bytes that are on their way. A receipt says how long its holder took, which is not held against the link.

**Test.** `TestUploadsThatOnlyWaitForSyncsHoldNoOthersUp`.

**Cost.** A few bytes in each receipt.
