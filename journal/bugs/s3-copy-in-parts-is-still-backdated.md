# s3-copy-in-parts-is-still-backdated: a copy in parts kept its source's date

**Found by** an independent check of the fixes.

**Mended** in the mechanism of [s3-copy-is-backdated-so-a-poller-misses-it](s3-copy-is-backdated-so-a-poller-misses-it.md).
