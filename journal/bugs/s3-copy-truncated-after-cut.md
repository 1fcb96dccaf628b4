# s3-copy-truncated-after-cut: `aws s3 mv` published the start of an object, and deleted the source

**Found by** an independent tester of clients and connectors.

**Showed.** The tool's `HEAD` got an old version's size, 12 MiB, from a cut-off box. The cut healed, and its parts copied 12 MiB of the new version's 20. It exited 0.

**Cause.** The parts' ranges were cut for one version, and applied to another. Nothing compared the two.

**Fix.** At first the box compared the source with the size in that address's last `HEAD`. That was not enough, and the rule of [s3-recursive-move-truncated](s3-recursive-move-truncated.md) has replaced it:
the completion is refused if the parts stop where an earlier version did. This also covers a write between the `HEAD` and the first part, which [s3-copy-in-parts](s3-copy-in-parts.md) had left.

**Test.** `TestACopyInPartsThatWasCutForAShorterVersionIsRefused` in `internal/frontend/s3`, which fails without the fix. The tester's move now fails, and deletes nothing.

**Cost.** Such a copy must be begun again.

**Attack.** An independent tester published a longer source during `aws s3 mv --recursive`, on real boxes. The move was
refused if the tool's `HEAD` came before the publish. If it came after, the ranges were still cut for the listing's size, and
12 MiB of 20 were published and the source deleted, in 2 runs of 2. That is [s3-recursive-move-truncated](s3-recursive-move-truncated.md).
