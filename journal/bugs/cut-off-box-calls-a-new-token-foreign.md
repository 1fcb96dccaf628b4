# cut-off-box-calls-a-new-token-foreign: a cut-off box called a good token foreign

**Found by** an independent tester of the clients.

**Showed.** Commands got 401 and tried no other box, and S3 tools got `InvalidAccessKeyId`.

**Cause.** An unknown token was judged by the box's own catalogue.

**Fix.** Each port first catches up with the leader, and answers 503 if it can't.

**Test.** `TestOnlyABoxThatIsInTouchCallsAKeyForeign` in `internal/frontend/s3`.

**Cost.** A round trip before the 401 for another network's token.
