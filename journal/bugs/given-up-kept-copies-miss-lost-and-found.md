# given-up-kept-copies-miss-lost-and-found: a kept copy had no history

**Found by** an independent tester of sick disks.

**Showed.** After a forced recovery, versions that only keepers had were held as if released.

**Cause.** Nothing told a release from a version that was given up.

**Fix.** A kept copy's name has its version and tenure. An orphan moves to the floor after 30 s, and is adopted.

**Test.** `TestAGivenUpVersionThatOnlyATrustedHolderHasIsAdoptedIntoLostAndFound`, in `internal/custody/keep`.

**Cost.** Kept files are renamed once at format 5. Such a version has no name in `lost+found`.
