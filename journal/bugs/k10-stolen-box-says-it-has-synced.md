# k10-stolen-box-says-it-has-synced: an ordinary box is believed when it says that it has synced an entry

**Found by** reading the code.

**Showed.** In a simulated network with one of three voters down, a write was acknowledged on two disks and a liar's word.

**Cause.** The third disk may be an ordinary box's, when voters are too few or late.

**Open.** No answer can prove that a disk was synced. Counting only trusted boxes would end it, and stop all writes while one of three is down. A majority of the voters' logs has the entry in any case.

**Test.** `TestAnOrdinaryBoxThatOnlySaysItHasSyncedAnEntryDoesNotCount` in `internal/ledger`, expected to fail.
