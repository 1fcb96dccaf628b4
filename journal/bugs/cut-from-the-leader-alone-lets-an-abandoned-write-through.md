# cut-from-the-leader-alone-lets-an-abandoned-write-through: a write that was given up after 6 s undid a later one

**Found by** an independent check of the fixes.

**Showed.** Only its box's link to the leader was cut, and a proxy hid its client's leaving. So it did in 0.2.0.

**Cause.** Entries that come by way of other boxes counted as contact, though no proposal could get through.

**Fix.** While a trusted box has a request in hand, the leader and most voters must also answer it. After 3.5 s with no answer, the outage counts from the last. A shorter cut is [still hidden](proxy-hides-an-abandoned-write.md). An outage limits a fence while it lasts, and not only once it has ended.

**Test.** `TestEntriesThatComeRoundACutFromTheLeaderDoNotHideIt` in `internal/ledger`. On seven real boxes the later write stayed in four cuts of four, with the first given up after 6 s. With 2 s it is still undone: allowing only half a second mended that, but [refused racing puts](full-uplink-refuses-racing-puts.md).

**Cost.** Such a box asks the voters ten times a second on a busy ledger too, as it did on a quiet one.
