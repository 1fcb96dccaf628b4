# old-disk-never-polls-old-builds: a sole voter's old disk led on one upgraded box's word, with later heads in reach

**Found by** an independent check of the fix for [old-disk-forgets-an-old-builds-head](old-disk-forgets-an-old-builds-head.md), which missed it. It is older than that.

**Showed.** A recovered sole voter was put back from an image. One far box was behind and upgraded, and those that were ahead ran `903b918`. It led, denied an acknowledged name, and gave out lower numbers.

**Cause.** It polled the boxes that can't show their heads only if no far box had shown one.

**Fix.** It polls each of the boxes that it asked, if that showed none.

**Test.** `TestNorWhileOneThatIsBehindHasBeenUpgraded` in `internal/ledger` fails without the fix. The case passes.

**Cost.** Such a voter starts up to 2 s later, if a box that it asks is silent.
