# keyed-removal-is-refused-at-a-full-quota: a call that only removes gets 507

**Found by** an independent tester of services and private content.

**Showed.** At a full quota, such a call is refused if it has an `Idempotency-Key`.

**Cause.** Its answer is kept for retries, as a staged version, which counts toward the quota.

**Fix.** To exempt those answers would let any caller take room without end. From format 6 they may pass the quota by 1 MiB in all, and each still goes after its hour.

**Test.** `TestACallWithAKeyMayRemoveAFileAtAFullQuota`, `TestOnlyCallsAnswersPassAQuotaAndOnlyByALittle`.

**Cost.** Past about 4,000 such calls in an hour at a full quota, the rest still get 507.
