# old-credentials-never-rejoin: a voter rebuilt from old credentials and an empty disk was shut out

**Found by** the independent reviews of `903b918`.

The cause, the fix and the test are those of [trusted-pair-stays-expired](trusted-pair-stays-expired.md).

**Attack.** An independent tester reran the case, which passes. For a network's only voter, see [sole-voter-empty-disk](sole-voter-empty-disk.md).
