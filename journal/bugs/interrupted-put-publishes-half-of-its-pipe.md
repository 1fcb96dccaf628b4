# interrupted-put-publishes-half-of-its-pipe: Ctrl-C could publish what a pipeline had written so far

**Found by** an independent check of the command line.

**Showed.** `producer | tidewater put NAME` was sent SIGINT or SIGTERM as a group, halfway. In about 3 runs of 100, and 7 on a busy machine, the first half became the newest version.

**Cause.** The signal kills the producer, which ends the pipe. `put` catches the same signal, but hears of it some goroutines later. It took the pipe's end for the true one, and the write won the race.

**Fix.** A pipe ends alike whether its producer finished or died, so a wait of 100 ms for a signal covered only an interrupted pipeline. `put` now refuses a pipe unless it is given `--sha256`, `--size` or `--trust-eof`, and `put NAME -- COMMAND` publishes only on exit 0.

**Test.** `TestPutPublishesNothingThatMayBeCutShort` and `TestAnInterruptedPutEndsItsCommandAndGivesNoBody` in `internal/cli`.
