# overlapping-try-passes-for-a-replay: a try that had charged was said not to have run

**Found by** the independent check of the promises (`posted-once`, seed 7101).

**Showed.** Two tries with one key, sent together to two boxes, each sent its POST. The loser got the winner's answer, with `Idempotent-Replayed`.

**Cause.** A call that found a receipt after a conflict was always replayed.

**Fix.** One that has sent a request gets a 503 that says so. [Only one now sends](tries-with-one-key-race.md).

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** One more retry.
