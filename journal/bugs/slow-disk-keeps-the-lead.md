# slow-disk-keeps-the-lead: under a leader with a slow disk, 404s and signed reads got 503

**Found by** an independent check of the promises.

**Showed.** They were refused after 1.5 s, for as long as the disk was slow.

**Cause.** A confirmation waits for the leader's own syncs. The leader gave way only if one took 3 s.

**Fix.** A leader that spends a second waiting for its disk, while most voters are ahead, hands over as soon as that sync ends. Reads during that first sync may still get 503, as may those at the slow box itself.

**Test.** `TestALeaderWhoseDiskAloneIsSlowHandsOver` in `internal/ledger/voting`.

**Cost.** One stall of over a second costs a handover.
