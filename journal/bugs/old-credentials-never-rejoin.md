# old-credentials-never-rejoin: a voter rebuilt from old credentials and an empty disk was shut out

**Found by** the independent reviews of `903b918`.

The cause, the fix and the test are those of [trusted-pair-stays-expired](trusted-pair-stays-expired.md).

**Attack.** An independent tester rebuilt real boxes from old credentials and empty disks: two voters at once after 400 days, a leader from a copy made under a
future date, and an ordinary box after 100 days all came back, while a trusted and an ordinary box that had been revoked stayed out. The test fails without the fix, but the case
fails only once [long-cut-never-heals](long-cut-never-heals.md)'s admission of expired members is taken out too. For a network's only voter, see [sole-voter-empty-disk](sole-voter-empty-disk.md).
