# forced-rewrite-hides-a-deletion-from-the-clients: the clients never got the 404 of a `200!` rule

**Found by** an independent tester of the clients.

**Showed.** Once its target was deleted, they failed for good.

**Cause.** The 404 had no version, so it looked like a step back.

**Fix.** As for [forced-rewrite-denies-a-file-just-published](forced-rewrite-denies-a-file-just-published.md).

**Test.** `TestAForcedRewritesMissingTargetIsAskedForLikeAnyMissingName` in `internal/frontend/web`.

**Cost.** None.
