# read-meets-two-lost-homes: a read that met two lost homes in turn got an older version than one in reach

**Found by** an independent check of the promises.

**Showed.** Its 8 s ran out.

**Cause.** The mesh took 3 to 5 s to replace a splice, and the search had a rule of its own to wait for that.

**Fix.** [The mesh replaces it in under 2 s](../nat.md), and the rule is gone.

**Test.** `TestAHiddenBoxIsReachedInAQuestionsTimeJustAsSeveralOfItsNATRelaysAreCutOff` in `internal/transport/mesh`.

**Cost.** A timer for each call on a splice. A hidden holder that is dead costs a read 2 s, and not 1.
