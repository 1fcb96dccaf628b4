# hung-catalogue-read-hangs-all-riders: a hung read of the catalogue hung every rider

**Found by** an independent tester of disk faults.

**Showed.** No answer in 45 s, while `/readyz` gave 200.

**Cause.** The read held the store's lock, and nothing watched it.

**Fix.** After about 5 s the box is not ready, refuses reads, and closes its riders' connections, until the read ends.

**Test.** `TestAReplicaIsUnfitForAsLongAsAReadOfItsCatalogueHangs`. Only the case sees the connections close.

**Cost.** Two atomic additions for each block that is read. Those riders get no 503, and transfers that were moving are broken off too.
