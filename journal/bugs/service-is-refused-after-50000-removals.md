# service-is-refused-after-50000-removals: a folder with very many removals can't be looked at

**Found by** reading, while mending service-is-refused-for-good-after-4096-removals.

**Showed.** A `stat` of a folder gets 502 once 50,000 deletions come before its first file, until a retention rule forgets them.

**Cause.** The catalogue has no index of the names that exist, so the box steps over each deletion.

**Open.** The ledger's own test no longer steps over them. The box's needs such an index, which was not attempted.

**Test.** `TestAFolderIsFoundAfterMoreRemovalsThanACallLooksThrough` in `internal/service/transact` is expected to fail.
