# expiry-put-off: versions outlived their expiry by up to a whole period

**Found by** an independent check of the fix for [expiry-tears-a-release](expiry-tears-a-release.md).

**Showed.** Three ways, in tests of [rm-erases-history](rm-erases-history.md) and [expiry-tears-a-release](expiry-tears-a-release.md), whose
fixes caused them. After `rm --version`, the version before expired as if the removal had been a publish. So did one whose leader
died half way through its name's expiry. And setting a bucket's expiry a second time started its release's period afresh.

**Cause.** Once a name's last publish was released, only the deletion's own time was left to go by. And a release that
had never been without an expiry was taken for an earlier build's, which is dated when an expiry is set.

**Fix.** A deletion records how long before it the name was last published. Every release is marked as dated.

**Test.** `TestNoDeletionPutsAnExpiryOff`, `TestAnExpiryThatALeaderLeftHalfDoneIsFinishedAtOnce` and
`TestSettingAnExpiryAgainDoesNotPutItOff` in `internal/ledger`, which fail without the fix.

**Cost.** One more field in a deletion, which only the leader's scan reads. One that an earlier build made counts from its own time.

**Attack.** An independent tester mixed deletions and removals of versions with publishes on real boxes, and none of 241 versions outlived its expiry by more than 35 s.
The first two tests fail without the fix. Releases were checked only by reading.
