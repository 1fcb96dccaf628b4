# k09-rival-publishers-use-up-the-room-for-repair: only publishers tested the reserve

**Found by** the list of known issues.

**Showed.** 64 publishes were acknowledged where 52 could be repaired.

**Cause.** Each counted only what had been committed.

**Fix.** From format 5 the ledger tests it at the entry's place. Among five boxes or more, a 32nd is also left for what can't be packed.

**Test.** `TestFromFormat5NoEntryTakesTheRoomThatARepairNeeds`, in `internal/ledger/catalog`.

**Cost.** 3% of the room, and a pass over the roster for each publish, on every box.
