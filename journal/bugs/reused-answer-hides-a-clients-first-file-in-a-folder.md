# reused-answer-hides-a-clients-first-file-in-a-folder: a kept answer hid a client's own write

**Found by** an independent tester of services and private content.

**Showed.** A rider was told that the folder with its comment was absent.

**Cause.** The answer's basis had only the folder's name.

**Fix.** An answer that used writable names is reused for no client that has seen anything later.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** Such answers are made again more often.
