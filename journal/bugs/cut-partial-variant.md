# cut-partial-variant: a cut-off box broke off every browser's transfer, though it had a floor copy

**Found by** the independent reviews of `903b918`.

**Showed.** A site had a timetable's plain bytes, and only the start of its compressed variant. Cut off, it began the variant every time.

**Cause.** It made sure of the last bytes only if there was an older version, and forgot that the plain bytes are a fallback too.

**Fix.** See [partial-instead-of-refusal](partial-instead-of-refusal.md).

**Test.** `TestACutOffBoxWithOnlyTheStartOfAVariantSendsThePlainBytes` in `internal/read/delivery`, which fails without the fix. The case
prints "served".

**Cost.** No more than there.

**Attack.** An independent tester's [reads at a cut-off site](partial-instead-of-refusal.md) covered names that it had in part, or in one encoding
only, and found nothing.
