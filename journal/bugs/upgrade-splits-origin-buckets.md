# upgrade-splits-origin-buckets: boxes of two builds evict different objects of an origin

**Found by** an independent check of an upgrade.

**Showed.** Of three real boxes one ran 903b918, and the leader and the fetcher were upgraded. After 16 fetches into a bucket with a quota of 400 kB, that
box listed 16 names and the others 9. Builds from c26a92f on agree with each other.

**Cause.** Since c26a92f a fetched version counts with its compressed variants. That changed what an entry does, by a field which the earlier build doesn't read.
Boxes that differ on what a name has can also differ on a conditional publish to it.

**Open.** No fix was built. Both rules are in logs already, so neither can be changed, and they agree only if the field is zero. The leader would have to clear it
until every box is upgraded, and the ledger doesn't record which build a box runs. [The guide](../../docs/guides/upgrading.md) says how to avoid it.

**Test.** `TestBoxesOfTwoBuildsMakeWayAlike` in `internal/ledger/catalog`, which is expected to fail.

**Cost.** None.
