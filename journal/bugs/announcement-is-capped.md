# announcement-is-capped: a box with over 16,384 unnamed copies tells readers of only the newest

**Found by** the independent reviews of `903b918`.

**Showed.** By reading, and in the test below. It takes a cut with no leader that lasts while one box is given so many copies, and then the
loss of every named holder in reach. A box that has no copy then can't find an older one of those versions, and refuses it or serves an earlier one, marked stale.

**Cause.** Every box keeps every announcement, so one box's is limited to 150 KB.

**Open.** No attempt was made. With no limit, one stolen box could fill every other's memory. With any limit, a box that has reached it must either refuse
repairs or keep copies that it doesn't announce. Keeping them is safer. Their holders watch and repair them like any others,
and they are named when there is a leader.

**Test.** `TestEveryUnnamedCopyIsAnnounced` in `internal/ledger/naming`, which is expected to fail.

**Cost.** None.
