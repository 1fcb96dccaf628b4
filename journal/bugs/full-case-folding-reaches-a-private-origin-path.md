# full-case-folding-reaches-a-private-origin-path: `seßions/` passed for public beside `sessions/`

**Found by** an independent check of the fixes.

**Showed.** A mock origin that folds case in full gave the file.

**Cause.** Case was folded a letter at a time.

**Fix.** It is folded in full.

**Test.** `spelling_test.go` in `internal/object`.

**Cost.** None.
