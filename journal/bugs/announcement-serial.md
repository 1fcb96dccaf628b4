# announcement-serial: two ways to lose an announcement for a whole cut

**Found by** the independent reviews of `903b918`.

**Showed.** At 903b918, a box that restarted in a cut signed a new list with the serial of its first, and nobody took it. And an
announcement that came before its box's new key was dropped for good.

**Cause.** The digest had only the serial, and a board remembered what it had refused.

**Fix.** The board was rebuilt: see [announcements](../announcements.md). A rank includes a hash of the list, and nothing is remembered of a refusal.

**Test.** `TestABoxThatAnnouncesAfterARestartBeforeItHearsAnyoneIsBelieved` and `TestABoxThatIsEnrolledAgainWithANewKeyIsBelievedOnceThatIsKnown`
in `internal/ledger/naming`. They play the two scenarios of the report, whose own tests no longer compile.

**Cost.** The messages of announcements changed.

**Attack.** An independent check read the ranks and the renewal for a restart, a new key and a replay, and found nothing.
