# upgrade-refuses-a-calls-own-retry: a call's retry got 422 after the upgrade

**Found by** an independent tester of the upgrade.

**Showed.** A call with an `Idempotency-Key` and a signed link took effect on 0.2.0. The same bytes were then said to be another request.

**Cause.** A fix left the link out of the request's hash, and the saved answers have it in.

**Fix.** A retry matches either hash. One with a cookie that 0.2.0 hid from services, such as `tw2025_session`, still gets 422: the saved hash doesn't tie the answer to that cookie's owner.

**Test.** `TestARetryByALinkGetsTheAnswerThatFormat4Saved` in `internal/service`.

**Cost.** One short hash for each call with a key.
