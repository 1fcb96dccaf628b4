# call-is-refused-while-its-service-compiles: a first call gets 503 after 9 s

**Found by** the independent check of the promises.

**Showed.** With no fault, on busy cores.

**Cause.** A call must end within 10 s, and compiling may take longer. It goes on, so a retry is served.

**Open.** No fix was tried.

**Test.** `TestACallIsAnsweredHoweverLongItsServiceTakesToCompile` in `internal/service` is expected to fail.

**Cost.** None.
