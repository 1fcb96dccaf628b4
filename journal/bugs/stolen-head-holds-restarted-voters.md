# stolen-head-holds-restarted-voters: a stolen box's head of a given-up branch holds voters that have all just started

**Found by** an independent check of [witness-of-another-history](witness-of-another-history.md).

**Showed.** They elect no leader until a forced recovery.

**Cause.** They wait for the entries up to any signed head that is beyond their logs, unless its branch has had an alarm, or is of an earlier epoch.

**Open.** No fix is possible at the voters. Take two histories. In one a thief shows the head. In the other the voters were all put back from images, and an honest box shows it.
The voters have the same disks and get the same messages, so they must act alike, and in the second, going on loses acknowledged writes and gives their numbers again. These were weighed:

| way out | why not |
| --- | --- |
| Wait only for a box that gives the entries. | An honest box's log may not reach back to the image. |
| Wait only for two witnesses. | One honest box may be all that is in reach. |
| Elect a leader, and raise the alarm. | Publishing still waits for the operator, and the election turns a history that could be continued into a fork. |
| Let `vouch` or `dismiss-fork` overrule the head. | The awaited entries may have revoked that very token. Only the box's own credentials can be trusted, which is `recover`. |
| Go on if the restart was within one boot. | That is also how voters look that were moved to new machines, and are started again on the old. |

`recover --force --give-up` keeps all that the voters have.

For the same reason, each further thief may cost one more `dismiss-fork`. An earlier leader's head of a dismissed branch is just what an honest box of a third branch would show, and only the entries between would tell them apart.

**Test.** `TestAThiefsHeadOfAnotherBranchDoesNotHoldVotersThatHaveAllJustStarted` in `internal/ledger`, which is expected to fail. `TestAThiefThatKeptHeadsOfAnotherBranchCostsOneOrder` counts the orders.

**Cost.** None.
