# full-uplink-refuses-racing-puts: racing puts got 503 on a full uplink

**Found by** an independent check of [a fix](cut-from-the-leader-alone-lets-an-abandoned-write-through.md), which caused it.

**Showed.** Behind 8 Mbit/s and a queue of 200 ms, 11 to 24 of 30 puts that raced another box's were refused, though their client waited.

**Cause.** The voters had half a second to answer, and the question was behind the box's own upload.

**Fix.** While entries come, they have 3 s more.

**Test.** `TestEntriesThatComeRoundACutFromTheLeaderDoNotHideIt` in `internal/ledger`.

**Cost.** A cut from the leader alone is noticed only if it lasts 3.5 s.
