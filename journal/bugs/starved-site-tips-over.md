# starved-site-tips-over: a site with 45% of its CPU served a fifth of its reads

**Found by** a run of 4,000 boxes, and shown on one machine by an independent tester of the system's limits.

**Showed.** With clients that retry, 5 to 26% of reads were served within 3 s, and half got no answer. Boxes grew two- to fourfold.

**Cause.** Nothing bounded the misses under way, so reads were silent for 1 s, and each came again on new connections. Those asked to wait, and stood in a line with no deadline, where the gate never saw them.

**Fix.** [Places and turns](../pools.md), which always hold. Both of the port's lines have the deadline, and newcomers wait behind the riders who are connected.

**Test.** `TestABoxThatLosesMostOfItsCPUServesWhatItCanAndRefusesTheRestInTime`, `TestNoPortKeepsAReadOrAHandshakeInLineForLongerThanItWaitsForHeaders`.

**Cost.** A read that asked to wait is refused in an overload, where the newest 64 had been held. Once a box can't even refuse all that comes, some refusals are late, and some dials are dropped.
