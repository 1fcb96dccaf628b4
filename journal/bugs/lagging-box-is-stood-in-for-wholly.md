# lagging-box-is-stood-in-for-wholly: a box that hears nothing of the ledger has all its copies made again

**Found by** an audit of changed tests.

**Showed.** It could not account for 7 copies, and 16 were made. None is lost or short.

**Cause.** A box is recorded as silent as a whole, and a copyset has old versions beside new ones.

**Open.** No fix was built. It would give each newer version a copyset of its own, for good, to save copies that go when the box catches up.

A stand-in could instead skip what the lagging box vouches for. But it is a named holder, so readers, audits and the count before letting go would each find it short.

**Test.** `TestOnlyTheCopiesThatABoxCannotAccountForAreMadeAgainWhenItFallsBehind` is expected to fail.

**Cost.** None.
