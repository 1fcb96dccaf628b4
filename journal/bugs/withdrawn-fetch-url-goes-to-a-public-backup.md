# withdrawn-fetch-url-goes-to-a-public-backup: a public backup had a URL's key

**Found by** an independent tester who followed earlier leads.

**Showed.** Once an `--allow-fetch` URL was withdrawn, a backup to a public store was allowed, and had all of it.

**Cause.** The audit trail kept the URL, and the check looked only at the present settings.

**Fix.** From format 7 the trail has only the host, and its earlier rows are rewritten. Before that they count as private. So does an entry that a backup takes, if it gives a URL's path or a secret.

**Test.** `TestFromFormat7TheAuditTrailHasNoPathOfAURLToFetchFrom`, `TestNoPrivateNameOrByteReachesAPublicStore`.

**Cost.** The trail doesn't say which path was allowed.
