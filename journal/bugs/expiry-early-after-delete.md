# expiry-early-after-delete: a version that had been deleted and published again expired early

**Found by** an independent tester of the core.

**Showed.** With an expiry of 70 s, a name was published, deleted and published again. The first version was gone 32 s after the second publish.

**Cause.** The fix for [expiry-put-off](expiry-put-off.md) had a version behind a deletion go by its own publish. The scan looked only one record ahead, so it never saw the publish beyond.

**Fix.** The scan carries the time of the next publish past any deletions, and past a publish that has been released. A version goes by its own only if there is none.

**Test.** `TestAVersionExpiresWithTheNextPublishThoughADeletionCameBetween` in `internal/ledger`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester ran random publishes, deletions and removals of versions on 120 names, on real boxes with an expiry of 50 s.
None of 241 versions went early or late, and the test fails without the fix.
