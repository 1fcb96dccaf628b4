# go-client-breaks-anothers-delete: a write that was given up could put another's deletion in doubt

**Found by** an independent check of the fix for [go-client-stays-at-a-dead-box](go-client-stays-at-a-dead-box.md), which caused it.

**Showed.** While some 400 writes a second were given up, 6 of 26,843 deletions that a sound box had answered failed with `ErrUnsure`.

**Cause.** A write with no answer closed the idle connections. net/http counts one as idle just before it hands over an answer with no body.

**Fix.** They are closed only while no other write of the program is under way.

**Test.** `TestAWriteThatIsGivenUpClosesNoConnectionWhileAnotherIsUnderWay` in `client` fails without the fix. Nobody has attacked it.

**Cost.** A program that always has a write under way again spends one on each of a dead box's idle connections.
