# variants-outlive-refused-uploads: refused uploads left 450 MB of variants, outside the quota

**Found by** the independent reviews of `903b918`.

**Showed.** A publisher had its own uploads overtaken by a later write. Each got 503, and its compressed variants stayed for
a day in a bucket with a quota of 1 MB.

**Cause.** Variants are saved before their version, and were kept after any 503, since one kind of 503 may yet commit.
Nothing tested the quota before them.

**Fix.** They are discarded after every failure but a commit that went unanswered, which is now an error of its own kind.
The gate of [publish-flood](publish-flood.md) refuses a body that can't fit before any variant is made. Such a refusal comes
early, so a box now reads on for a minute after a 503 or 507, and a client that sends everything first still hears it.

**Test.** `TestVariantsOutliveARefusalOnlyIfTheirVersionMayYetCommit` in `internal/api/compress`, which fails without the
fix. The case prints "nothing was left".

**Cost.** None. If the ledger can't be reached, variants still wait a day for it to free them.

**Attack.** An independent check reran the case and read the fix for other ways in, and found none.
