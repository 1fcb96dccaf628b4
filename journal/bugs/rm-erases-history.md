# rm-erases-history: releasing one version destroyed those that the rule was to keep

**Found by** the independent reviews of `903b918`.

**Showed.** Under `retain --versions 5`, one `rm --version` of the newest left none of the other three on any disk. A
plain `rm` said that earlier versions stay, and they were gone at the next tick.

**Cause.** Releasing the newest version leaves a deletion in its place, and the count kept nothing of a deleted name.

**Fix.** The scan tells the two kinds of deletion apart: a publisher's follows a version that is still there, and a
release's follows one that is gone. After a release the count holds for good. That covers S3's removal of a delete
marker too. After a publisher's deletion it holds for a day. The version that shows which kind it was is released last.
`rm` and `retain` now say all this.
A sibling under an expiry is mended too: the version before a released one expired as if it had been the last publish.

**Test.** `TestErasingABadVersionHastensNoExpiry`,
`TestErasingABadVersionLeavesWhatTheRuleKeeps` and
`TestARuleKeepsADeletedNamesVersionsForADayAndThenFreesThem` in `internal/ledger`, which fail without the fix. The case
prints "the other versions were kept".

**Cost.** A day of disk for each deleted name under a rule. No format changes, so it covers deletions made before it.

**Attack.** An independent check went through the orders of publishes, deletions, releases and lost entries, and found nothing released
early. But the mended sibling made an expiry late: see [expiry-put-off](expiry-put-off.md). The case passes, and the two tests of the count
fail with the fix taken out.
