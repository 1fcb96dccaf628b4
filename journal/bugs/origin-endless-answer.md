# origin-endless-answer: one endless answer stopped a bucket's fetches and purges

**Found by** the independent reviews of `903b918`.

**Showed.** After one anonymous HEAD of a camera's stream, the bucket fetched no new name for five minutes, and served what
had been purged.

**Cause.** An answer with no length took all of the bucket's room for fetches at once. Once it took room only as it came, it
could still grow to all of it, and 16 spellings of its name could take all of the origin's requests.

**Fix.** An answer of up to 64 KiB needs no room. Answers with no length that have kept the box waiting for a second may
have 8 of the 16 requests, and another is refused.

**Test.** `TestEndlessAnswersLeaveRequestsForOtherNames` and `TestAShortAnswerDoesNotWaitForALongOneThatHasAllTheRoom` in
`internal/read/origin`, which fail without the fix. The case prints "other names are fetched".

**Cost.** A ninth slow answer with no length gets 503. Fetches under way may pass their room by 1 MiB.

**Attack.** An independent check reran the case and read the fix for other ways in, and found none.
