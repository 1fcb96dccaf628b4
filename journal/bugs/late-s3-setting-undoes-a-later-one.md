# late-s3-setting-undoes-a-later-one: a bucket's setting that its S3 client had given up on undid a later one

**Found by** an independent tester of the fix for [late-order-undoes-a-later-one](late-order-undoes-a-later-one.md), which had missed it.

**Showed.** A lifecycle of one day was sent to a paused box, and boto3 gave up. One of 3,650 days was confirmed at another box, and became one day when the first resumed. CORS rules vanished likewise.

**Cause.** The S3 port carried out every whole request that was no read, whether or not its client was there.

**Fix.** A change of settings or tags is begun only if its client is still waiting, by the admin port's own test. Writes of objects go ahead as before.

**Test.** `TestASettingIsNotChangedForAClientThatHasGivenUp` in `internal/frontend/s3` fails without the fix. The case passes.

**Cost.** A client that sends such a change and closes its connection may not have it made.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. It tried nothing else.
