# status-forecast-ignores-blocks: `status` gave full disks half a day

**Found by** an independent tester of the operator's tools.

**Showed.** With objects of 300 bytes it said that floor copies took 878 kB of 12 MB, while they took all of it and publishes got 507.

**Cause.** The forecast added up sizes, where a disk's budget charges whole blocks.

**Fix.** It counts blocks too.

**Test.** `TestTheForecastChargesASmallVersionAWholeBlockAsTheDisksDo` in `internal/observe/overview`, which fails without the fix. The two tests beside it now give their sizes in blocks.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix. On three real boxes with objects of 1, 300, 4,096, 4,097 and 70,000 bytes, the forecast's 282,624 bytes were just what the files took. It found nothing.
