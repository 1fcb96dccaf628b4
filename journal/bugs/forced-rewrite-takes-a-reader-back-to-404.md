# forced-rewrite-takes-a-reader-back-to-404: a `200!` rule took a client back to 404

**Found by** an independent tester of the riders' port.

**Showed.** It had had the file, and asked a box that was cut off.

**Cause.** Its cookie was not consulted for the rule's target.

**Fix.** As for [forced-rewrite-denies-a-file-just-published](forced-rewrite-denies-a-file-just-published.md).

**Test.** `TestNoKindOfAnswerTakesAClientBackAtABoxThatIsBehind` in `internal/frontend/web`.

**Cost.** None.
