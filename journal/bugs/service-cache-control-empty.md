# service-cache-control-empty: a service's empty Cache-Control lines left its answer with no directive

**Found by** an independent check of the fix for [service-cache-control-lines](service-cache-control-lines.md).

**Showed.** Two empty lines gave a lone comma in place of `no-cache`, so a cache could guess a lifetime.

**Cause.** The joined lines were tested for being empty, and the comma between them was not.

**Fix.** Commas and spaces at either end are dropped first.

**Test.** `TestEmptyLinesOfCacheControlSayNothing` in `internal/service`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester read the change and found nothing, and saw the test fail without the fix. No real boxes were tried.
