# other-sites-host-names-lock-riders-out-of-a-cut-off-box: freeing over 1,024 host names refuses riders at others

**Found by** an independent tester.

**Showed.** A rider who had read elsewhere, at a host name that was never a bucket's, got 503 for every name until the cut ended.

**Cause.** Past 1,024 freed names the catalogue forgets half. Every host name that is no bucket's then counts as freed at that position, which goes into cookies and tags.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueFreeingOtherHostNamesRefusesNoRiderInACut` in `lab/doors` is expected to fail.
