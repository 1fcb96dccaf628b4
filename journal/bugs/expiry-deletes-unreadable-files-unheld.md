# expiry-deletes-unreadable-files-unheld: a rule deleted files that were only unreadable

**Found by** an independent check of the fixes.

**Showed.** A version expired while its intact files had the wrong permissions. No box held it.

**Cause.** A keeper held only a file that it could vouch for.

**Fix.** It holds any that it has, unless that is known to be corrupt.

**Test.** `TestAFloorFileThatCannotBeReadAsARuleReleasesItIsHeld` in `internal/custody/keep`.

**Cost.** None.
