# upgrade-splits-the-roster: a join token that was ended during an upgrade gave two rosters, for good

**Found by** an independent check of the fix for [claimed-disk-draws-the-floor](claimed-disk-draws-the-floor.md).

**Showed.** In a test of [the limits on join tokens](claimed-disk-draws-the-floor.md), whose fix caused it. A box that had passed over the entry
which ends a token, as an earlier build does, later admitted a newcomer that the others refused.

**Cause.** Each box tested a token's limits as it applied the entry, by rows that an earlier build doesn't keep.

**Fix.** The leader tests them, as it does [every later reason to refuse](last-admin-race.md), and every box applies its verdict.
It now vets requests side by side, unless they are of one token, one bucket, or the settings, so that joins and releases don't queue behind each other.

**Test.** `TestBoxesThatDifferOnAJoinTokenKeepOneRoster` in `internal/ledger/catalog`, which fails without the fix.
`TestBoxesThatJoinAtOnceDoNotOverdrawTheirToken` in `internal/ledger` shows that the count still holds.

**Cost.** A join takes one more commit. A leader that had not been upgraded when a token was ended still honours it:
[end it again](../../docs/guides/upgrading.md) afterwards.

**Attack.** An independent tester used up one join token and ended another while one voter of three ran 903b918, and then upgraded that one. The joins that
should fail did, and the three kept one roster.
