# unread-calls-pass-the-memory-bound: callers who don't read a service's answers can take a box past 300 MB

**Found by** `.ci/run` at `52ea050f`, on an idle machine.

**Showed.** Sixty strangers each called for 4 MB and read nothing. The box peaked at 329 MB. Every rider was served. The two runs before it, of slightly earlier builds, peaked at 213 and 229 MB.

**Cause.** Not traced.

**Fix.** None was aimed at it. With [the new front door](../front-door.md), a box that is told that it has 300 MB peaked at 194, in one run.

**Test.** `TestStrangersDoNotStopTheRiders/callers_who_do_not_read` in `lab/faults` fails above 300 MB again.
