# dial-race-flake: the tests of the shaped links had a data race on a starved machine

**Found by** CI.

**Showed.** Once, under `-race`, in `TestADialAcrossACutHangsUntilItHeals`.

**Cause.** The test's. Its dialler took no context, so the SOCKS client ran it in a goroutine, and returned without it when the deadline came first.

**Fix.** The dialler takes the context, and so runs in the caller's goroutine. No assertion or limit changed.

**Cost.** None.

**Attack.** An independent check read the change, and found no assertion or limit changed. The test passed ten runs of ten under `-race`. It did not try to bring the race back.
