# opinion-too-blunt: a trusted box's opinion had reads refused that should have been served

**Found by** an independent check of the fix for [thin-link-worse-than-cut](thin-link-worse-than-cut.md).

**Showed.** By reading, and then in tests. At a box that was behind:

- a name counted as changed if only its holders had, as a long cut's repairs make likely. In a private bucket it did so if any setting
  had changed, even another object's tags. Such reads were refused after 9 s.
- "unchanged" ended the wait of reads that only catching up could answer. An unknown name, or a cookie from further on, got 503 within a second,
  where a short wait used to give a 404 or the bytes. A release's file whose copies had moved could give way to an older version.

**Cause.** The digest held too much, and the answer was used for too much. It also cost a trusted box a pass over every setting, for anyone who asked.

**Fix.** The digest has no holders, and of the settings only tokens. "Unchanged" spares a read only if the box knows the name, is as far as the client, and finds a copy.

**Test.** `TestNewHoldersAndOtherSettingsAreNoChangeToAName` in `internal/ledger`, and three of `TestScripts` in `internal/read/version`. All fail without the fix.

**Cost.** A read whose newest version is out of reach waits for the ledger, up to 9 s, before it is given an older one.

**Attack.** An independent tester read an unchanged name at two real boxes that were 7,600 entries behind, while other buckets' settings had changed. It
was served within a second.
