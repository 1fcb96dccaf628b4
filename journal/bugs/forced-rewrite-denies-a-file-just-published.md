# forced-rewrite-denies-a-file-just-published: a `200!` rule denied an acknowledged file

**Found by** an independent tester of the riders' port.

**Showed.** 30 of 30 reads at another box got an unmarked 404.

**Cause.** A missing target was treated as `404!`, which rests on the rules alone.

**Fix.** Only a target that passed no name rests on the rules alone. Any other 404 is confirmed, bounded by what the client has seen of those names, and numbered, in one place.

**Test.** `TestAForcedRewritesMissingTargetIsAskedForLikeAnyMissingName` in `internal/frontend/web`.

**Cost.** Such a 404 needs the leader, as others do.
