# lost-and-found-puts-a-names-versions-out-of-order: a name's later version can come before its earlier one in `lost+found`

**Found by** an independent tester of backups.

**Showed.** Names were published twice in quick succession, at two boxes, and a restore gave both up. Publishing them again in the order of their positions ended with the old bytes.

**Cause.** The position is the ticket's: how far the publisher's box had got. The true one was only in the history that was given up.

**Open.** Two fixes were weighed, and neither was built. Confirming with the leader before each ticket adds a round among the voters to every publish. Having holders note each
commit misses the last moments before a crash, and mixes two kinds of position there.

**Test.** `TestAnUploadThatBeginsAfterAnothersAcknowledgementComesAfterItInLostAndFound` in `internal/ledger`, which is expected to fail.

**Cost.** None.
