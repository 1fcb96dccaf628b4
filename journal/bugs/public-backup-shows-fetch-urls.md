# public-backup-shows-fetch-urls: a backup to a public store showed `--allow-fetch` URLs

**Found by** an independent check of the fixes for backups.

**Showed.** A webhook's URL, whose path is its key, could be read with no credentials.

**Cause.** Only names and bytes counted as private.

**Fix.** So does any power of a bucket's services.

**Test.** `TestNoPrivateNameOrByteReachesAPublicStore` in `internal/custody/backup`.

**Cost.** Such a network needs a private store.
