# upgraded-boxes-expire-a-site-at-different-times: boxes expired a site at different entries

**Found by** an independent tester of the operator's tools.

**Showed.** A deploy succeeded, and was 404 at two boxes of six.

**Cause.** That of [the quota](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md): only boxes that replayed the deploy had its date.

**Fix.** The same. No sweep runs before the first attestation, and an undated release gets the time of its links.

**Test.** Those tests, and `TestAnUpgradeDatesAnEarlyBuildsReleaseByWhenItWasMade`.

**Cost.** None more.
