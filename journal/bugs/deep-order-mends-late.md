# deep-order-mends-late: a box deep in a tree of orders waited over 10 s for a silent parent

**Found by** a failure of `TestATreeMendsWhenItsInnerBoxesFail` on a busy machine.

**Showed.** A box was still not sent its stream after ten versions. It fetched each, so no read failed.

**Cause.** A box waited 2 s for each relay above it, and its depth depends on the order in which boxes joined. Of 170 trees, 29 took 10 s to mend, and one 12.

**Fix.** It waits 6 s at most. All of 721 trees then mended in 8 s.

**Test.** `TestADeepBoxLeavesASilentParentAsSoonAsOneUnderThreeRelaysDoes` in `internal/placement/orders`.

**Cost.** Boxes under more than three relays leave together, though only the highest need have.
