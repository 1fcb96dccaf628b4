# variants-outgrow-the-quota: a bucket could take nearly three times its quota

**Found by** reading, beside [variants-outlive-refused-uploads](variants-outlive-refused-uploads.md).

**Showed.** Nothing bounded a publisher's compressed variants but the rule that gzip must save an eighth. Text that barely compresses has two
variants of nearly its own size, and none of that counted.

**Cause.** They are left out of the quota so that a publisher can work out what fits. They were given no bound in its place.

**Fix.** The catalogue adds them up for each bucket. They have room of their own, half as large as the quota, and a version whose variants don't fit
is published without them. So a bucket takes one and a half quotas, and no publish is refused that wasn't before. The box that compresses decides,
so no entry of the ledger has changed its meaning. Boxes that save variants at the same moment can together pass the room, by what they have in hand.

**Test.** `TestUploadsGoWithoutVariantsOnceTheirBucketHasNoRoomForThem` in `internal/api/compress`, which fails without the fix, and
`TestVariantsAreCountedApartFromTheQuota` in `internal/ledger/catalog`.

**Cost.** A bucket that is nearly full of text which compresses badly gets its last versions uncompressed. A bucket's row of usage has a new field, which
earlier builds ignore. Variants from before the upgrade are not counted. Those of fetched versions are held only to the quota, but leave a publisher's less room.

**Attack.** An independent tester filled a bucket of 4 MB on real boxes with text that barely compresses, beside refused publishes, and released it all, three
times over. Variants took 1.96 MB from one publisher and 2.11 MB from six at three boxes, as the fix allows, and their room came back each time.
