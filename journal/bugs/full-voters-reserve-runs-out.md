# full-voters-reserve-runs-out: voters whose file systems stay full stop taking releases

**Found by** reading [the fix of full voters](full-voters-cannot-release.md).

**Showed.** With two of three voters' disks full, a release gets 503 once 256 KB of entries have been committed. Ticks alone take some hours over that.

**Cause.** The log must grow until a checkpoint covers it, and a checkpoint needs room of its own.

**Open.** No reserve can end it: the ledger must sync each entry, and another program may take every block that the box frees. A larger reserve only moves the limit, at the floor's expense.
Stopping the ticks would stop the expiry and the ends of tickets, which free room. The voters sit again by themselves once anything is freed.

**Test.** `TestVersionsAreErasedHoweverLongMostVotersDisksStayFull` in `lab/e2e/disks`, which is expected to fail.

**Cost.** None.
