# upgrade-expiry-tears-a-release: after an upgrade, an expiry that the earlier build had set deleted a release's unchanged files early

**Found by** an independent tester of the operator's tools.

**Showed.** Under `903b918` a bucket was deployed twice, and given an expiry of 330 s. Every box was upgraded. The files that the second deploy had left unchanged were deleted 259 s after it.

**Cause.** [The earlier fix](expiry-tears-a-release.md) dated such a release when it applied the entry that set the expiry. Here the earlier build had applied that, and no date counted as the oldest possible.

**Fix.** No date counts as the present, and the next tick writes one down, in any bucket that has an expiry.

**Test.** `TestAReleaseThatAnEarlierBuildMadeAndGaveAnExpiryIsNoOlderThanTheUpgrade` in `internal/ledger/catalog`, which fails without the fix. The case passes.

**Cost.** Such a release lasts one whole period from the upgrade. Each tick reads one row for each bucket that has an expiry. A leader of the earlier build still deletes early.

**Attack.** An independent tester set an expiry of 330 s in the middle of an upgrade from `903b918`, on real boxes. The unchanged file was there 325 s after the last deploy, and gone at 358 s. The test fails without the fix.
