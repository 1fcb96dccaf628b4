# s3-versions-listing-has-no-latest: a live key was listed with no latest version

**Found by** an independent tester of the clients.

**Showed.** In 9 of 498 listings, while the key was overwritten.

**Cause.** The listing asked for the newest version twice.

**Fix.** The first record that it lists for a key is the latest.

**Test.** `TestAKeyThatIsOverwrittenWhileItIsListedHasOneLatestVersion` in `internal/frontend/s3`.

**Cost.** None.
