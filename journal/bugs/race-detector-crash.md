# race-detector-crash: Go's race detector now and then ends a package's tests

**Found by** repeated runs of the unit tests.

**Showed.** One run of `internal/ledger` with `-race`, on a busy machine, ended with `ThreadSanitizer: CHECK failed`, and no test failing.

**Cause.** Go 1.26's, as far as we can tell. All the timers of a `synctest` bubble share one context of the detector, and two threads can use
it at once. A test with none of our code crashes inside the detector too, at `-cpu 8` and not at `-cpu 1`: in one bubble, eight goroutines
each start a timer of a millisecond, sleep for as long, and then receive from it, 20,000 times.

**Fix.** The ledger's tests, and later the mesh's, came to crash in three runs of three. So `.ci/run` gives each of them a process with one thread, where that can't happen, and
then runs them all on many threads without the detector. It does the same for any other package if the detector crashed there, and no test failed, panicked or raced.

**Cost.** The time of those runs.

**Attack.** An independent check repeated the crash with none of our code. It found that the rerun could hide real failures: any segmentation
fault counted as the detector's, as did another package's being killed or exiting in the same run. Now each package that failed must show the detector's own crash.

It has a second form. A timer that is reset to zero runs at once on the system stack, and the dump then names the bubble only for the goroutine that reset it. CI knows both.
