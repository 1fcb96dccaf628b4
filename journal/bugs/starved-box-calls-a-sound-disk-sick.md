# starved-box-calls-a-sound-disk-sick: boxes that were short of CPU blamed their disks

**Found by** an independent tester of how lateness spreads, after the collapse among 4,000 boxes.

**Showed.** With 12% of their CPU, three boxes of six logged `the disk is sick` within 9 s. Their disks were memory.

**Cause.** The replica and the voter timed a write by the wall clock. It spans several goroutines, each of which waits its turn.

**Fix.** Both go by the time in which the box could run.

**Test.** `TestAWriteThatWaitsForTheProcessorShowsNoSickDisk` in `internal/ledger/replica`, and `TestALeaderThatIsShortOfCPUDoesNotBlameItsDisk` in `internal/ledger/voting`.

**Cost.** A starved box notices a disk that does hang later. A starved leader no longer loses the lead by that mistake, but by [its slow commits](leaders-readers-stall-every-publish.md).
