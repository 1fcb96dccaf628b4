# recovery-puts-saved-answers-in-lost-and-found: emptying `lost+found` destroyed the answers that retries need

**Found by** an independent tester of recovery.

**Showed.** After a recovery that gave up nothing, `lost+found` had each keyed call's saved answer. Once those were released, a retry got 503.

**Cause.** A recovery took every staged version with no link for a deploy's file. Only a receipt refers to an answer.

**Fix.** Answers are told by their key, and left alone. The other staged versions, compressed variants and a transaction's files, are counted when they are used.

**Test.** `TestACallsSavedAnswerIsNotPutInLostAndFoundByARecovery`.

**Cost.** It changes a recovery's entry in format 5. A file that a client itself stages as `.answers` is passed over too.
