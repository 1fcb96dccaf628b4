# rollback-below-floor: a rollback was acknowledged with one copy of a file

**Found by** the independent reviews of `903b918`.

**Showed.** With two of its three holders' disks lost, a rollback got 201 for a logo that was on one box. A deploy also
linked to copies that had decayed unseen.

**Cause.** A rollback asked only whether any copy was left. Holders answered both by their files' sizes and times.

**Fix.** A rollback is now a deploy of the earlier release, with the same census, variants included. It doesn't wait for
repair: the box reads a file that is short from any copy, and stages it afresh. The leader refuses it if another release
came in between, since that one's files were not counted. Holders hash their copies for both. One that runs out of time
vouches only for what it hashed on arrival in the last day, so that a release of any size can still be made.

**Test.** `TestAReleaseIsNotAcknowledgedForBytesThatAreLost` in `lab/e2e/sites`, and both tests of
`internal/custody/census`, which fail without the fix. The case prints "saved".

**Cost.** Each offer of a release has its files read three times, and what takes a holder over 5 s is uploaded again. A
stalled holder delays an offer by 12 s, not 5. While a holder is down, a rollback copies its files, needs quota for
them, and gives them new versions. With fewer than three boxes it is refused. Of two rollbacks at once, one may get 503.
A holder of an earlier build doesn't hash.

**Attack.** An independent check read for races of a rollback with releases and retention, and found that each ends in a refusal. Rollbacks
worked at every stage of an upgrade of real boxes. The case passes.
