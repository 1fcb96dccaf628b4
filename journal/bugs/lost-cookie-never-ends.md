# lost-cookie-never-ends: a client that saw a given-up version is refused some listings for good

**Found by** an independent check of the fix for [new-epoch-hides-a-lost-version](new-epoch-hides-a-lost-version.md).

**Showed.** In a test, a client lost one version to a forced recovery, and then read a newer one of that name. Services could still not list, for it, an unrelated folder with the same hash, as one in 64 has.

**Cause.** Nothing takes a position out of the cookie of what was lost. It lasts its year.

**Open.** The cookie has 24 bits of a name's hash, 6 of them its folder's. To drop a position when a newer version comes under the same hash would sometimes drop another name's: one read in 262,144 in the same folder.
That client could then go backwards, so the refusal stays. Longer hashes would need a new format for every cookie, which was not tried. Forgetting the cookie ends it.

**Test.** `TestKnownIssueAClientThatHasSeenALostNameAgainIsRefusedNothingForIt` in `internal/auth/session`, which is expected to fail.

**Cost.** None.
