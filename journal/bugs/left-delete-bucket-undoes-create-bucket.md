# left-delete-bucket-undoes-create-bucket: a DeleteBucket whose client had left undid that client's CreateBucket

**Found by** an independent check of the fix for [left-order-undoes-a-later-one](left-order-undoes-a-later-one.md), which missed it.

**Showed.** A client left 0.1 to 0.3 s into `DeleteBucket`, and had `CreateBucket` confirmed at the same box. The empty bucket was then gone, in 11 of 20 rounds, with no fault.

**Cause.** `DeleteBucket` is three orders: settings, tags, and the mark. Only the first asked whether its client was there, and each took its turn only when the one before had ended.

**Fix.** Every step asks, once it has [had its turn](revoked-keys-queued-orders-undo-a-later-one.md). So either the client's next order about that thing waits for it, or it is not made.

**Test.** `TestABucketsDeletionStopsWhereItsClientLeaves` in `internal/frontend/s3` fails without the fix. On real boxes none of 20 rounds shows it.

**Cost.** A `DeleteBucket` whose client leaves may stop half way, as one whose box dies always could. The empty bucket then stays, without its lifecycle, website and CORS rules, and perhaps its tags.

**Attack.** An independent check saw the test fail without the fix. On real boxes it left 80 deletions at random moments, and then sent `CreateBucket`, tags and a lifecycle in three orders. Nothing that was confirmed was undone.
A deletion whose client stayed was carried out after 6 s in line.
