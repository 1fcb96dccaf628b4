# restore-on-a-newer-box-is-deaf-to-venues: a restore opened no port for boxes behind NAT

**Found by** an independent tester of the operator's tools.

**Showed.** On a box that had joined after the backup, 20 of 20 later publishes were given up, and a private bucket became public.

**Cause.** The port came from the history, which did not name the box.

**Fix.** A box keeps its peer port with its credentials.

**Test.** `TestARecoveryOnTheEmptyDiskOfABoxThatJoinedHearsABoxBehindNAT` in `internal/box`.

**Cost.** None.
