# forecast-ignores-kept-versions: under `retain --days 30`, status gave 208 days to disks that took nine more publishes

**Found by** an independent check of the operator's tools.

**Showed.** One name was published again and again in a bucket with that rule. With the disks 75% full, `status` said that nothing was wrong.

**Cause.** In a bucket with any rule or expiry, the forecast took every later version of a name to displace an old one. That is so only once the rule has begun to release.

**Fix.** A name's versions count until its oldest kept record follows one that is gone.

**Test.** `TestTheForecastCountsANamesVersionsUntilItsRuleBeginsToReleaseThem` in `internal/observe/overview`, which fails without the fix. The case passes on real boxes.

**Cost.** `status` holds a set of the names in such buckets while it runs. It errs towards a warning until the rule first releases.
It is still too hopeful of a name that has lost a version, even by hand, and is then published faster than the rule releases.
