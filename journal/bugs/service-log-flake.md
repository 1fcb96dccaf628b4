# service-log-flake: a test of a service's log failed on a starved machine

**Found by** the independent reviews of `903b918`.

**Showed.** `TestAServicesLogIsShownOnlyAsFarAsTheBoxHasHeard` failed once in about 350 runs at idle priority.

**Cause.** The test was wrong. It started its service before it froze a box, trying until a call succeeded. A try that timed out was logged,
the frozen box had every right to show that entry, and the test wanted an empty log.

**Fix.** The test reads the log of a service that is first called after the freeze. However slow its start, every entry is then ahead of the
frozen box, and the test still wants exactly `[]`.

**Test.** The same test, in `internal/service`.

**Cost.** None.

**Attack.** An independent check found the test as strict as before. It did not fail in over 100 runs of its package at idle priority.
