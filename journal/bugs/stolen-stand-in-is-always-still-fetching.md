# stolen-stand-in-is-always-still-fetching: a thief can keep a copyset at two copies until it is revoked

**Found by** a reading of how a thief slows repairs.

**Showed.** Ten minutes after a holder died, its stand-in still said that it was fetching. `status` showed the version as short.

**Cause.** To be still fetching is an excuse with no end, except in a drain.

**Open.** A drain's deadline, a minute and 16 KB/s for the copyset, was tried for every repair, and replaced the thief. It was not kept: an honest stand-in shares 1.5 MB/s among its
copysets, so by that arithmetic it would be replaced too once it had about a hundred. A thief would also escape it by fetching the one version that is spot-checked.

**Test.** `TestAStandInThatSaysForEverThatItIsStillFetchingIsReplaced` is expected to fail.

**Cost.** None.
