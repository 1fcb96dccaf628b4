# call-is-refused-while-its-service-compiles: a first call gets 503 after 9 s

**Found by** the independent check of the promises.

**Showed.** With no fault, on busy cores.

**Cause.** A call must end within 10 s, and compiling may take longer. It goes on, so a retry is served.

On six busy cores, five of the project's own tests met this, three of them after 90 s. A compiler ran at a tenth of its neighbours' weight, and was killed and started afresh after a minute.

**Mended in part.** A compiler now draws on the workers' allowance, a quarter of the cores, before it is lowered. A starved one uses less than that, so it keeps its priority. Its limit is four minutes of CPU.
Three boxes ran on two cores of a shared machine, and one was called until the `departures` example answered, beside 100 reads a second. The builds took turns.

| | 0.3.0 | now |
| --- | --- | --- |
| first answer beside six busy loops, s | none in 45, three times | 23.5, 25.2 |
| the reads' p99 meanwhile, ms | 21, 17, 18 | 21, 25 |
| first answer with no loops, s | 3.5, 4.0, 4.0 | 3.6, 4.4, 6.3 |
| the reads' p99 meanwhile, ms | 13, 5, 9 | 10, 12, 28 |

So reads may lose some milliseconds while a service compiles. Other work on those cores was not controlled.

**Open.** To wait longer would break the 10 s within which a service that runs away is promised its 504. An interpreter loads six times sooner, but would be a second engine, ten times slower, so a call near its limit would get 504 where it now gets 503.
To count a call's time from the end of its compile breaks the same promise, since nothing says beforehand which call will run away.

**Test.** `TestACallIsAnsweredHoweverLongItsServiceTakesToCompile` in `internal/service` is expected to fail. `TestACompilerKeepsTheBoxsPriorityWhileTheAllowanceLasts` has the part that is mended.
