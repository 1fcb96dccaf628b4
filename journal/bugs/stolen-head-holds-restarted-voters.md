# stolen-head-holds-restarted-voters: a stolen box's head of a given-up branch holds voters that have all just started

**Found by** an independent check of [witness-of-another-history](witness-of-another-history.md).

**Showed.** They elect no leader until a forced recovery.

**Cause.** They wait for the entries up to any signed head that is beyond their logs.

**Open.** No rule of the voters' can end it. Voters that were all put back from images have the same disks, and get the same message from an honest box. To go on
would then lose acknowledged writes, and give their numbers again. Letting `vouch` overrule the head was set aside, since it is given for other reasons too.
The operator decides, by `recover --force --give-up`, which keeps all that the voters have.

**Test.** `TestAThiefsHeadOfAnotherBranchDoesNotHoldVotersThatHaveAllJustStarted` in `internal/ledger`, which is expected to fail.

**Cost.** None.
