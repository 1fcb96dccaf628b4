# go-client-breaks-anothers-delete: a write that was given up could put another's deletion in doubt

**Found by** an independent check of the fix for [go-client-stays-at-a-dead-box](go-client-stays-at-a-dead-box.md), which caused it.

**Showed.** While some 400 writes a second were given up, 6 of 26,843 deletions that a sound box had answered failed with `ErrUnsure`.

**Cause.** A write with no answer closed the idle connections. net/http counts one as idle just before it hands over an answer with no body.

**Fix.** They are closed only while no other write of the program is under way.

**Test.** `TestAWriteThatIsGivenUpClosesNoConnectionWhileAnotherIsUnderWay` in `client` fails without the fix.

**Cost.** A program that always has a write under way again spends one on each of a dead box's idle connections.

**Attack.** An independent check saw the test fail without the fix, and ran the case three times on real boxes. None of 17,715 deletions failed, while 24,119 other writes were given up.
By reading, every write on the shared connections holds the lock until its answer is read, and a writer never waits for another's. It found nothing, and did not measure the cost.
