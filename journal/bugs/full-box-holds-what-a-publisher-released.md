# full-box-holds-what-a-publisher-released: a release by hand stayed on a full trusted box for 30 days

**Found by** an independent check of the fixes, and then the simulation with sick disks.

**Showed.** The file was under `released/` long after the box had caught up.

**Cause.** A full box hears of a release from the leader, which can't say why. The entry, when it came, was not looked at.

**Fix.** The entry deletes the held file if it is a publisher's.

**Test.** `TestWhatAFullBoxHeldOnTheLeadersWordGoesOnceTheEntryShowsThatAPublisherErasedIt`.

**Cost.** None.
