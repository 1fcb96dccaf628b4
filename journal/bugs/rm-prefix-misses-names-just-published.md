# rm-prefix-misses-names-just-published: `rm --prefix` left names, and exited 0

**Found by** an independent tester of large content.

**Showed.** With no fault, 15 of 20 runs at a far box missed a name that had just been acknowledged.

**Cause.** A listing was the box's own view. Its lease, which allows for some seconds, was taken for a barrier.

**Fix.** [The box catches up](../exit-0.md) before every listing, question and order. The command lists again afterwards.

**Test.** `current_test.go` in `internal/frontend/web` and `admin`, and `TestRmPrefixDeletesJustItsNamesOrFails` in `internal/cli`.

**Cost.** A round trip to the leader for each page, question and order. In a cut's first seconds a listing waits 1.5 s, and is then marked stale.
