# rare-spelling-reaches-a-private-origin-path: rare spellings of a writable prefix were passed to the origin

**Found by** an independent check of the fixes for privacy.

**Showed.** With `state/` writable, a stranger's `%2573tate/x`, `%C5%BFtate/x` and `state::$INDEX_ALLOCATION/x` reached the origin.

**Cause.** The lenient reading knew three escapes, and only lower case.

**Fix.** It undoes every escape however deep, folds case and Unicode forms, and knows Windows' streams and short names. No list can cover an origin's own rewrites, or an index that it serves at `state`.

**Test.** `spelling_test.go` in `internal/object`.

**Cost.** In such a bucket, `st~1/x` is as private as `state/x`.
