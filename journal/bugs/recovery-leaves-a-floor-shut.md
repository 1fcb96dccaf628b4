# recovery-leaves-a-floor-shut: a box whose drain a recovery gave up took no copies, and looked healthy

**Found by** an independent tester of the operator's tools.

**Showed.** A box was drained and left running. A forced recovery gave the drain up, so the box was on the roster again, ready and "ok". It took none of 40 publishes
among four boxes. With three boxes left, every publish was refused.

**Cause.** A drain shuts the floor, and only the commands that call a drain off opened it again. Whatever else put the box back on the roster did not.

**Fix.** The floor follows the roster. At each change of that, a box that is enrolled and not draining opens it.

**Test.** `TestABoxWhoseDrainARecoveryGaveUpTakesCopiesAgain` in `internal/box` fails without the fix.

**Cost.** None.

**Attack.** An independent tester ran the case again on real boxes, and also called off a drain whose floor was shut with a request that took effect and lost
its answer. The box took copies again both times.
