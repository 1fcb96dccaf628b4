# call-is-refused-while-its-service-compiles: a first call gets 503 after 9 s

**Found by** the independent check of the promises.

**Showed.** With no fault, on busy cores.

**Cause.** A call must end within 10 s, and compiling may take longer. It goes on, so a retry is served.

**Open.** No fix was tried. To wait longer would break the 10 s within which a service that runs away is promised its 504. The compiler runs below the box's priority, for the sake of reads, and an interpreter would be a second engine.

**Test.** `TestACallIsAnsweredHoweverLongItsServiceTakesToCompile` in `internal/service` is expected to fail.

**Cost.** None.
