# waiting-calls-bodies-starve-riders: strangers' calls for a version that never comes took a small box's time

**Found by** the strangers' attacks, on a busy machine.

**Showed.** On two cores, 8 and 10 of about 225 large calls took over 2 s.

**Cause.** The box took in each call's whole body, and only then waited for its version. Each held megabytes, was soon evicted, and came back: 3,000 connections in a run.

**Fix.** A call that asks for a version beyond the box's position waits with its body unread. The same run had 600 connections, and no failure.

**Test.** `TestStrangersDoNotStopTheRiders/HTTP2_bodies_that_wait` in `lab/faults`, on two cores.

**Cost.** None. A call with an `Idempotency-Key` is still read first, since it may be a retry that needs no version.
