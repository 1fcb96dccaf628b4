# rival-ledger-says-404: a box of a second recovered ledger denied a name that its client had seen in the first

**Found by** an independent check of the fix for [new-epoch-hides-a-lost-version](new-epoch-hides-a-lost-version.md).

**Showed.** After two forced recoveries into one epoch, a browser got 404 for a name that only the other ledger had. A name that both had got 503.

**Cause.** The cookies counted the position as lost, but the read asked its own catalogue, to which a position of its own epoch is not given up.

**Fix.** The query says that its bound is a lost one, and a read with such a bound is never told that the name doesn't exist.

**Test.** "a name that was seen in a rival ledger is not denied" in `internal/read/version`, which fails without the fix; `lost_test.go` in `internal/auth/session`.

**Cost.** None.

**Attack.** An independent tester ran the first check again on real boxes, and both names got 503. The tests fail if either half of the fix is taken out. Nothing else was tried.
