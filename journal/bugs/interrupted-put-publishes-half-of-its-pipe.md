# interrupted-put-publishes-half-of-its-pipe: Ctrl-C could publish what a pipeline had written so far

**Found by** an independent check of the command line.

**Showed.** `producer | tidewater put NAME` was sent SIGINT or SIGTERM as a group, halfway. In about 3 runs of 100, and 7 on a busy machine, the first half became the newest version.

**Cause.** The signal kills the producer, which ends the pipe. `put` catches the same signal, but hears of it some goroutines later. It took the pipe's end for the true one, and the write won the race.

**Fix.** After the end of anything but a regular file, `put` waits 100 ms for a signal before it sends a byte. None of 1,200 interrupted runs then published, half of them on the busy machine.
To leave the signal uncaught would still be a race, since Go's default handler is not the kernel's, and would miss a supervisor that signals the producer first.

**Open.** A pipe ends alike whether its producer finished or died. So `put` can't tell when only the producer is killed, or when its own signal comes over 100 ms later.

**Test.** `TestAPipeThatEndsJustBeforeASignalIsHeardGivesNoBody` in `internal/cli` fails without the fix, and `TestAPipeWhoseProducerDiesAloneGivesNoBody` shows what is open. Two tests there now pass a context to `openBody`.

**Cost.** A `put` from a pipe takes 100 ms longer.

**Attack.** An independent check saw the test fail without the wait. On real boxes it sent a pipeline SIGHUP, SIGINT, SIGQUIT and SIGTERM, ten times each, and nothing was published. So few runs would often miss the old race.
