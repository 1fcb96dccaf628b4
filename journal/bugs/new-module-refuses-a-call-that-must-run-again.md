# new-module-refuses-a-call-that-must-run-again: a new version gave a running call 503

**Found by** an independent tester of services and private content.

**Showed.** "Too many calls", with only one.

**Cause.** The old program was closed between two runs.

**Fix.** A call holds its program.

**Test.** `TestAProgramThatIsHeldRunsUntilItIsReleased` in `internal/service/sandbox`.

**Cost.** None.
