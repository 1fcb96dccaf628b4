# refused-recovery-leaves-the-network-halted: a recovery that was refused left the boxes halted

**Found by** an independent check of the fixes.

**Mended** in the mechanism of [k03-recovery-drops-what-the-old-leader-confirms](k03-recovery-drops-what-the-old-leader-confirms.md).
