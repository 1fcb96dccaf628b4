# stale-deletion-taken-as-final: the word of a box that was cut off was taken as final, or lost its mark

**Found by** an independent tester of the clients and connectors.

**Showed.** At a box that had been cut off for 14 s, `get` and `rm` said that a live object was deleted, though they had been
given a box that had it. S3's CreateBucket said 200 for a bucket that had been deleted elsewhere, and made nothing. Old tags
came with no mark, and `tidewater bucket` gave no warning. A service could not list a folder whose files were on the box.

**Cause.** The clients took every 4xx for one that any box would repeat. CreateBucket skipped its write if the box's own copy
had the bucket. The tags and the admin port never asked whether the box was in touch. `/objects` first opens a folder's name
as an object, and a box that is cut off can't say that there is none.

**Fix.** In both clients, a stale refusal stands only when every box has had a try, and in Go it says so and matches
`ErrStale`. `rm` then says that it can't tell, and `watch` warns. CreateBucket always writes, and PutObjectAcl, which writes
nothing, needs a box that is in touch. Tags, a 412 and a 416 are marked. So are the admin port's buckets, retention rules,
tokens, certificate and `where`; the commands pass over such a box, or warn. A name with objects below it, and no record of
its own, is a folder, and the call is marked stale.

**Test.** `TestAStaleDeletionStandsOnlyIfNoBoxKnowsBetter` in `client`, and its twin in JavaScript;
`TestRmAndGetDoNotTakeAStaleDeletionForFinal` and `TestAQuestionPassesOverABoxThatIsOutOfTouchOrWarns` in `internal/cli`;
`TestABoxThatIsOutOfTouchMarksWhatItSaysOfTheLedger` in `admin`; `TestABucketThatWasDeletedAtAnotherBoxIsMadeAgainOrRefused`
and `TestABoxThatIsOutOfTouchMarksTagsAndFailedConditionsAndConfirmsNoACL` in `s3`;
`TestABoxThatIsCutOffListsTheFoldersThatItHas` in `service`;
`TestARefusalThatAStaleVersionDecidedIsMarked` in `web`. Each fails without the fix. The case prints "all were right".

**Cost.** In a cut, a read of a deleted name waits up to a second for each box that the client can't reach, and CreateBucket
and PutObjectAcl get 503. CreateBucket of a bucket that exists takes a write to the ledger.

**Attack.** An independent tester cut off one of five real boxes, and ran `get`, `rm`, `watch`, `bucket`, `retain`, `token
ls`, `where` and the JavaScript client against it, alone and with a box that was in touch. Each gave the right answer or said
that it might be stale. The S3 and service parts were only read.
