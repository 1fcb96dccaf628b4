# pasted-character-bars-a-rollback: a release that 0.3.0 took could not be rolled back to

**Found by** [an independent check](../audits/undo-origins-trash-and-floods.md).

**Cause.** A rollback had a deploy's checks, which now refuse a pasted character, and a host name that DNS can't have.

**Fix.** Those two checks are made only of a new release. Such a rule does what it did before.

**Test.** `TestARuleWithAPastedCharacterFailsItsDeployButNoRollback`. On real boxes in mid-upgrade, such a release was rolled back to.
