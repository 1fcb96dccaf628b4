# late-purge-undoes-a-deletion: one purge took effect twice, and brought back what had been deleted between

**Found by** an independent tester of the clients and connectors.

**Showed.** `purge` gave up on a paused box, succeeded at the next, and exited 0. An origin's object was then deleted. The first box woke, purged again, and the object was served.

**Cause.** The command took a purge for safe to repeat. It is not, since it ends the deletions that come before its own place in the log.

**Fix.** Like `put` and `rm`, it moves on only if it could not connect. Otherwise it fails, and says that the purge may yet happen and what that would undo.

**Test.** `TestAPurgeThatABoxMayHaveBegunIsNotGivenToAnother` in `internal/cli`, which fails without the fix. In the case the command now fails with that message, so its scenario can't arise.

**Cost.** A purge fails at a box that is paused or has no leader, where it went on to another.

**Attack.** An independent tester ran the case again: the command stopped at the paused box, and said what the purge might yet undo. The test fails without the
fix, and reading found nothing more.
