# k02-publish-is-confirmed-with-no-trusted-copy: full keepers acknowledged anyway

**Found by** the list of known issues.

**Showed.** An acknowledged version went with its three ordinary holders.

**Cause.** A publish that no keeper had room for was acknowledged, by design.

**Fix.** It gets 507 before its commit, unless its bucket has `--allow-unkept` or it came from an origin. `status` warns when under a quarter of the keepers' room is left.

**Test.** `TestAPublishThatNoTrustedBoxHasRoomForIsRefusedAndNotRecorded`, in `internal/custody/keep`.

**Cost.** Full trusted disks stop publishes.
