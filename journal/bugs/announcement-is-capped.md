# announcement-is-capped: a box with over 16,384 unnamed copies tells readers of only the newest

**Found by** the independent reviews of `903b918`.

**Showed.** By reading, and in the test below. It takes a cut with no leader that lasts while one box is given so many copies, and then the
loss of every named holder in reach. A box that has no copy then can't find an older one of those versions, and refuses it or serves an earlier one, marked stale.

**Cause.** Every box keeps every announcement, so one box's is limited to 150 KB.

**Open.** No fix can keep both a box's memory and a read's questions bounded. A reader must know whom to ask, with no leader, for any version.
To say exactly which k of n versions a box has takes at least k·log₂(n/k) bits, so an exact announcement of bounded size has a largest k. With no bound, one stolen box could fill every other's memory.
An inexact one, such as a range or a filter, must claim a share of the versions that its box lacks, and that share tends to all as k grows. Every read that misses then asks every such box,
and in a large cut those grow with the network.

So the limit can be moved, and not removed. A filter would move it several times as far, and has not been tried: it is a new form of a signed message, which boxes of an earlier build could
neither read nor pass on, and each of its false claims is a question, or a dial, in a cut. A box that has reached it must either refuse
repairs or keep copies that it doesn't announce. Keeping them is safer. Their holders watch and repair them like any others,
and they are named when there is a leader.

**Test.** `TestEveryUnnamedCopyIsAnnounced` in `internal/ledger/naming`, which is expected to fail.

**Cost.** None.
