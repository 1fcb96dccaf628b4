# drain-leaves-its-kept-copies-behind: a drain beside a silent keeper handed on nothing

**Found by** an independent tester of sick disks.

**Showed.** With one trusted box just killed, the drain of another exited 0, and left a quarter of the versions on one trusted disk.

**Cause.** Keepers wait a minute for a silent one, and the drain gave up after 20 s.

**Fix.** As for [the drain that returned early](drain-returns-before-its-kept-copies-are-handed-on.md). It also waits out that minute.

**Test.** `TestADrainDoesNotEndWhileItsBoxHasTheLastTrustedCopy`, in `internal/custody/keep`.

**Cost.** Up to a minute more.
