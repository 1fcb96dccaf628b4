# full-trusted-box-never-frees-what-is-erased: a full box moved a publisher's erasures to its trash, and stayed full

**Found by** an independent tester of storage.

**Showed.** It refused every read, after the publisher had erased 160 MB.

**Cause.** The leader's answer gave no cause. The box also asked only about its floor copies, and not its kept ones.

**Fix.** The answer lists what is written off, and a trusted box asks about every file. What a rule erased gives the ledger its room too, if another box has it.

**Test.** `TestTheLeaderTellsAFullBoxWhichErasuresWereNoRules` and `TestALedgerWithNoRoomGetsThatOfTrashOnlyIfAnotherBoxWithRoomHasIt`.

**Cost.** The question has 17 more bytes for each version. A leader of 0.4.0 still gives no cause.
