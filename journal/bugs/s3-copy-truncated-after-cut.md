# s3-copy-truncated-after-cut: `aws s3 mv` published the start of an object, and deleted the source

**Found by** an independent tester of clients and connectors.

**Showed.** The tool's `HEAD` got an old version's size, 12 MiB, from a cut-off box. The cut healed, and its parts copied 12 MiB of the new version's 20. It exited 0.

**Cause.** The parts' ranges were cut for one version, and applied to another. Nothing compared the two.

**Fix.** A box already remembers the size that it last gave an address in a `HEAD`. It refuses, with 412, to copy a range of a source that is longer than that, unless the request names a version or sets `x-amz-copy-source-if-match`.
A shorter source was refused already. This also covers a write between the `HEAD` and the first part, which [s3-copy-in-parts](s3-copy-in-parts.md) had left.

**Open.** As in [s3-download-spliced](s3-download-spliced.md), not if the `HEAD` went to another box, or another client at that address has sent one since.

**Test.** `TestACopyInPartsThatWasCutForAShorterVersionIsRefused` in `internal/frontend/s3`, which fails without the fix. The tester's move now fails, and deletes nothing.

**Cost.** Such a copy must be begun again, with a new `HEAD`.

**Attack.** An independent tester published a longer source during `aws s3 mv --recursive`, on real boxes. The move was
refused if the tool's `HEAD` came before the publish. If it came after, the ranges were still cut for the listing's size, and
12 MiB of 20 were published and the source deleted, in 2 runs of 2.
