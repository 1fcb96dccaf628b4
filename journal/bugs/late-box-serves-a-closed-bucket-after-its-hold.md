# late-box-serves-a-closed-bucket-after-its-hold: a box that knew that it was behind served what it had

**Found by** an independent tester of access.

**Showed.** A site caught up with 8 MB of the log at 0.3 Mbit/s. Of 72 reads of buckets that had been closed during its cut, 28 got the file after a hold of 9 s, marked stale.

**Cause.** A signed run of the log can't be sent in part, and may take such a link for 7 s, which is as long as a question waits. A box that had had no excerpt for 7 s took itself for cut off, though entries were arriving.

**Fix.** While newer entries are in reach, a read that nobody has vouched for is refused after its hold. A box that is cut off again serves what it has within 5 s, as before.

**Test.** `TestABoxThatHasHeardThatItIsBehindServesNoOldVersion` in `internal/read/delivery`.

**Cost.** On such a link those reads get 503 even if their names have not changed, until the box has caught up. So a link that thin is again [worse than a cut](thin-link-worse-than-cut.md) for them.
The same goes for a box that takes over 9 s to catch up with a site-mate during a cut. Questions on a connection of their own would end the first, and were not tried.
