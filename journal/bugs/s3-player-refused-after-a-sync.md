# s3-player-refused-after-a-sync: with no fault, a player was refused a new version for a minute

**Found by** an independent check of the fix for [s3-sync-spliced-by-a-cut](s3-sync-spliced-by-a-cut.md), which caused it.

**Showed.** `aws s3 sync` put up a film, `ffprobe` read its presigned URL, and `sync` put up another. `ffprobe` then got 503 after 11 s, and 412 after 30 s.
So did a player with no key, whose address had once sent a `HEAD`.

**Cause.** That fix refused any repeat of an unfinished `GET` in another version, if the reader had listed or sent a `HEAD`.
A player drops `Range: bytes=0-` as a matter of course, and a presigned URL has the key that listed.

**Fix.** The rule is narrower. Unless a cut is involved, it takes only what a tool asks for: no range, or a part of whole mebibytes.
The readers that are still refused are in [s3-guard-refuses-a-reader](s3-guard-refuses-a-reader.md).

**Test.** `TestAPlayerThatDroppedARangeFollowsAPublishThoughItsKeyHasAskedForTheSize` in `internal/frontend/s3/splice`, which fails without the fix.
`TestARepeatIsStillRefusedIfItIsAToolsOrACutChangedTheAnswer` holds the rest of the rule. Both of the tester's players now get the new version.

**Cost.** A tool that asks just as a player does is not guarded, if its connection breaks and a publish comes too. See ways 7 and 8 in [s3-download-spliced](s3-download-spliced.md).

**Attack.** An independent tester ran the first script again: `ffprobe` and the player with no key got the new version, and an SDK's range after a `HEAD` was still refused, [as is known](s3-guard-refuses-a-reader.md).
Reading found nothing beyond the cost above, and no new client was tried. The first test fails without the fix.
