# forecast-ignores-kept-versions: under `retain --days 30`, status gave 208 days to disks that took nine more publishes

**Found by** an independent check of the operator's tools.

**Showed.** One name was published again and again in a bucket with that rule. With the disks 75% full, `status` said that nothing was wrong.

**Cause.** In a bucket with any rule or expiry, the forecast took every later version of a name to displace an old one. That is so only once the rule has begun to release.

**Fix.** A name's versions count until its oldest kept record follows one that is gone.

**Test.** `TestTheForecastCountsANamesVersionsUntilItsRuleBeginsToReleaseThem` in `internal/observe/overview`, which fails without the fix. The case passes on real boxes.

**Cost.** `status` holds a set of the names in such buckets while it runs. It errs towards a warning until the rule first releases.
It is still too hopeful of a name that has lost a version, even by hand, and is then published faster than the rule releases.

**Attack.** An independent check saw the test fail with the fix undone, and the case pass on real boxes. Under `--versions 2` the forecast fell to no growth once the rule had released, and under `--days 30` a deletion did not hide the growth.
It found nothing new, but saw the limit above: releasing one small version by hand took the forecast from half a day to no growth.
