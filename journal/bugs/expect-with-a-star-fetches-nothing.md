# expect-with-a-star-fetches-nothing: every site was "whole" with 0 B

**Found by** an independent tester, working as a newcomer.

**Showed.** `expect 'match/tonight/*' --wait` exited 0.

**Cause.** Each command parsed its own prefix, and only `purge` tested the spelling.

**Fix.** `object.ParsePrefix` does, for `expect`, `purge`, `sign`, `rm --prefix`, `ls` and `--writable`.

**Test.** `TestAPrefixThatIsSpeltAsAPatternOrAURLIsRefusedWithTheKeysSpelling` in `internal/object`.

**Cost.** A prefix that really has `*`, `?`, `#` or `%20` is taken only once some key begins with it.
