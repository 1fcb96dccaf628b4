# keyed-removal-is-refused-at-a-full-quota: a call that only removes gets 507

**Found by** an independent tester of services and private content.

**Showed.** At a full quota, such a call is refused if it has an `Idempotency-Key`.

**Cause.** Its answer is kept for retries, as a staged version, which counts toward the quota.

**Open.** To exempt those answers would let any caller take room past the quota, so nothing was changed.

**Test.** `TestACallWithAKeyMayRemoveAFileAtAFullQuota` in `internal/service/transact` is expected to fail.
