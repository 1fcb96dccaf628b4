# wiped-holder-refills-at-leisure: a wiped box took over 60 s to refill, if its copysets had former holders

**Found by** an independent check, `lab/promises` with seed 31004: 166 versions stayed on two copies for over 64 s.

**Cause,** by reading, and shown by the test. Any holder took only spare link time while a former one might return. That suits a stand-in, and not a box that has lost its own copies.

**Fix.** A box that is no stand-in fetches at once each version that fewer than three others have.

**Test.** `TestAWipedHolderRefillsAtOnceThoughItsCopysetHasAFormerHolder` in `internal/custody/repair`.
