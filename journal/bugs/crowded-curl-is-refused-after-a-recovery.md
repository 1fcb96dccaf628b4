# crowded-curl-is-refused-after-a-recovery: `curl -Z` was refused every name from before a forced recovery

**Found by** the author of a fix for [browser-drops-cookies](browser-drops-cookies.md), since undone, which rounded positions in the same way.

**Showed.** After a forced recovery that lost nothing, `curl -Z -b jar -c jar` read 300 older names. It was refused 239, and then all 300, by a box that had them.

**Cause.** A crowded jar is [held to the roundest position](parallel-curl-goes-backwards.md) between what it has seen and what the box has reached. Across a recovery that is a multiple of 2^40, one before the epoch's first, so it counted as a version that had been given up.

**Fix.** Rounding that ends on such a position gives the first of the box's own epoch.

**Test.** `TestACrowdedCurlIsNotHeldToAPositionThatARecoveryGaveUp` in `internal/auth/session`, which fails without the fix. On real boxes curl was given all 300, twice.

**Cost.** None. A jar that was given such a position before is refused until it is emptied.

**Attack.** An independent check saw the test fail without the fix. On real boxes, in one run each, curl was given all 300 twice, and the build before refused it 248 and then 300. It read the change, and found nothing new.
