# vanished-file-condemned-for-good: a floor file that was out of sight for a moment never counted again

**Found by** an independent tester of the core promises.

**Showed.** `floor/` was away for 8 s, as when a volume is unmounted and mounted again. Its intact copies were then neither served nor repaired from
until the box restarted, even where they were the last.

**Cause.** The store took a missing file for a corrupt one, and never read a corrupt one again.

**Fix.** A missing file is only unreadable, like one that gives any other error, so the scrub tries it again. If its charge takes the room
that its replacement needs, it was at first given up as a corrupt one is. That [deleted intact copies](unmounted-full-box-deletes-its-copies.md), and it now only gives its room back.

**Test.** `TestALastCopyThatWasOutOfSightCountsAgain` in `internal/custody/repair` fails without the fix. The test after it fails with only the first half.

**Cost.** None.

**Attack.** An independent tester unmounted whole data volumes for 8 s, and their copies counted again until [a later fix](emptied-under-a-running-box.md) undid that.
With or without that one, boxes took publishes into the bare folders meanwhile, and those had no copy in sight once the volumes were back. `revoke` also gave no warning of last copies that had just been out of sight.
