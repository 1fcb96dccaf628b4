# service-is-refused-after-50000-removals: a folder with very many removals can't be looked at

**Found by** reading, while mending service-is-refused-for-good-after-4096-removals.

**Showed.** A `stat` of a folder gets 502 once 50,000 deletions come before its first file, until a retention rule forgets them.

**Cause.** The catalogue has no index of the names that exist, so the box steps over each deletion.

**Fix.** Once a look has met 4,097 deletions, the box indexes that folder's files in memory, 256 names at each step, and keeps the index true as it applies entries. Later looks pass straight over what it covers.
The first 4,097 are still counted, since the ledger's own test of a listing goes by that count. A client that is shown such a listing is held to the box's position for the whole bucket, as by a release.

An index of every name that exists was the rival. It would be exact from the first look, but costs every box a row for each name, and a pass over them all as the format begins.

**Test.** `TestAFolderIsFoundAfterMoreRemovalsThanACallLooksThrough` in `internal/service` has a real catalogue, and both ways to list. `TestAFoldersIndexFollowsEveryKindOfEntry` in `internal/ledger/catalog` compares the index with a listing after each step of random histories.

**Cost.** Up to 16 MB. A box's first look at such a folder steps over every deletion, for as long as its call has time, and the next goes on from there. That takes one core at most.
A box has 64 indexes, of 4,096 files each. Deletions behind more files than that count as before.
