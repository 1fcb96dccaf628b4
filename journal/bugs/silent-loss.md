# silent-loss: a version with no copy left was reported nowhere, and `revoke` could cause that unwarned

**Found by** the independent reviews of `903b918`.

**Showed.** After three disks were replaced at once, or three running boxes revoked in a row, about ten versions were gone. `floor_copies_short` was
0, `fsck` passed, and `status` said "Nothing is wrong".

**Cause.** Only a box that had a copy counted anything, and `revoke` looked at no copy.

**Fix.** The ledger's names say who answers for a version: each named box, or the trusted boxes once every name has left the roster
(`repair/lost.go`). A box keeps the set of those that it lacks, and asks their other holders every 15 s. Those that nobody has are logged by name,
listed by `fsck`, which fails, and shown by `status` as critical, by `floor_versions_lost`, and in `floor_copies_short`, whose alert pages. `revoke`
looks for versions of which the box has the only copy to be found, or is silent and may have one. It gives their repair 15 s, and is
then refused, unless it has `--force`.

**Test.** `lost_test.go` in `internal/custody/repair` and `TestABoxWithALastCopyIsRevokedOnlyByForce` in `internal/frontend/admin`; nothing counted
these before. The case prints "reported" for the disks, and "every version has its floor" for the revocations, since the third waits.

**Cost.** A box reads its whole catalogue once after a start or a snapshot, and a trusted box after a box has left. So does `revoke`, which then waits
for the holders: 2 s for a dead one, and up to 15 s for one that stalls. One more field in a box's health.

**Attack.** An independent check found [hung-last-copy-revoked](hung-last-copy-revoked.md), which is fixed. By reading: a stolen box can delay its
revocation by 15 s for each 20,000 versions that it holds, and have it refused only if no other holder of some version shows a copy. `--force` asks nobody.
