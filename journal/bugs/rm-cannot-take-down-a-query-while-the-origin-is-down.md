# rm-cannot-take-down-a-query-while-the-origin-is-down: `rm` needed the origin

**Found by** an independent check of the fixes.

**Showed.** A file that was kept only under a query could not be removed.

**Cause.** [The fix of `rm`](rm-denies-a-name-just-published.md) made its deletion conditional, and a condition asks the origin.

**Fix.** If the condition can't be tested, `rm` says so, and deletes without it.

**Test.** `TestRmTakesAFileDownThoughItsOriginCannotBeAsked` in `internal/cli`.

**Cost.** None.
