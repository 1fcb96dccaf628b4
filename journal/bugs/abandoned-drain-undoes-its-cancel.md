# abandoned-drain-undoes-its-cancel: a drain began after its cancellation

**Found by** an independent tester of the promises.

**Showed.** A drain that was abandoned at a paused box began after `drain --cancel` had succeeded.

**Cause.** The box to be drained recorded the order, and knew nothing of the operator's connection.

**Fix.** The box that has the operator records the drain or its cancellation, through the gate. The last step, leaving the roster, tests at its commit that the drain still stands.

**Test.** `lab/e2e/gate`.

**Cost.** One more round trip as a drain begins.
