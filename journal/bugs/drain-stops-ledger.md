# drain-stops-ledger: `drain` said "it can be switched off" of a box that the ledger needed

**Found by** the independent reviews of `903b918`.

**Showed.** The ledger stopped after a voter was drained while another was dead, or was switched off on the command's word. The
last trusted box was let go. A box with an empty disk said that it had left, having done nothing.

**Cause.** The drain looked only at floor copies, and took "I have no roster" for "I have left". The rest is
[revoke-three-voters](revoke-three-voters.md).

**Fix.** A box now loses its seat before it leaves the roster, and the drain succeeds only when the box's own ledger, caught up,
says both. The last trusted box is refused before any copy moves. A drain can't be called off during its last step.

**Test.** `TestOneOfOnlyThreeTrustedBoxesIsNotDrained` and `TestABoxWithAnEmptyDiskDoesNotSayThatItHasLeft` in `internal/box`, which fail
without the fix. The case passes in all four modes.

**Cost.** None beyond that fix's.

**Attack.** An independent check saw both tests fail with their fixes taken out, and the case pass in all four modes. Its random orders are in
[revoke-three-voters](revoke-three-voters.md).
