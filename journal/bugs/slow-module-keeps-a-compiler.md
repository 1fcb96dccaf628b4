# slow-module-keeps-a-compiler: two modules that were slow to fetch kept every other service from starting

**Found by** an independent check of the fix for [service-load-pileup](service-load-pileup.md).

**Showed.** In a test, while one bucket's modules were on their way, another bucket's never reached a compiler. On a box that lasts 90 s for
each.

**Cause.** The fix of [service-load-pileup](service-load-pileup.md) had a load take one of the two compilers before it fetched its module.

**Fix.** A load has one turn to fetch, and another to compile. Four modules may be in memory, and two of one bucket's.

**Test.** `TestOneOwnersSlowModulesLeaveAnotherTheCompilers` in `internal/service/sandbox`, which fails without the fix.

**Cost.** Two more modules in memory, of 32 MB at most. A bucket's two slow modules still hold up its own third, and two such buckets hold
up all.

**Attack.** An independent tester found nothing by reading. Its test hangs once the limit on one bucket's loads is taken out. Nothing was run on real boxes.
