# refused-service-call-eats-the-quota: a refused call kept its room for a day

**Found by** an independent tester of services and private content.

**Showed.** Two calls that got 507 took over half of the free quota.

**Cause.** Files were released one at a time, for 9 s.

**Fix.** One entry releases them all, and is tried again. A group that doesn't fit is tried call by call.

**Test.** `TestARefusedCallLeavesNothingInTheQuota` in `lab/e2e/services`.

**Cost.** None.
