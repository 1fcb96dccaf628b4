# backdated-write-is-refused-for-an-earlier-confirmed-one: a write that the box read late gave way to one confirmed before it was sent

**Found by** an independent check of the fix for [write-behind-a-download-replaces-a-later-one](write-behind-a-download-replaces-a-later-one.md), which caused it.

**Showed.** A deletion was confirmed in 4 ms. Its client at once wrote the name on an idle connection, and closed that. The box was paused
for 50 ms, and then refused the write, unheard, 20 times of 20.

**Cause.** A closed connection that the box reads late is dated 10 ms before its last bytes, and so before the deletion.

**Fix.** If the connection had been idle when those bytes came, its writes are not outdated by one that had been answered by 10 ms after them.

**Open.** They still are if the connection was busy within 10 ms of its last bytes. Such a write may lie behind a download for any time, and the kernel's
date can't say whether one that was confirmed within those 10 ms came before it or after. To let it through would undo confirmed writes, as
`TestAWriteBehindADownloadDoesNotUndoOneConfirmedJustAfter` shows.

**Test.** `TestWritesThatTheBoxReadsLateAreNotRefusedForOneConfirmedJustBefore` in `internal/api/writes`, and
`TestKnownIssueAWriteBehindADownloadGivesWayToOneConfirmedJustBefore` for what is left. On real boxes none of 80 is lost.

**Cost.** A later write could be replaced if the box received, committed and confirmed it within about 10 ms of the earlier one's bytes, and all that
while didn't read those from an idle connection. That was not seen.

**Attack.** An independent check saw the test fail without the fix. It read the change, and found nothing. It did not try this case on real boxes.
