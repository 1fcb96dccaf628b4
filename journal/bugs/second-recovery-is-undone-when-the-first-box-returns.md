# second-recovery-is-undone-when-the-first-box-returns: a first recovery's box undid a second, and 20 acknowledged names got 404

**Found by** an independent check of the fixes.

**Mended** in the mechanism of [k03-recovery-drops-what-the-old-leader-confirms](k03-recovery-drops-what-the-old-leader-confirms.md).
