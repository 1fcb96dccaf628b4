# riders-behind-a-firewall-hang-when-an-address-moves: a stateful router drops the prompt that resets riders

**Found by** an independent tester.

**Showed.** After a takeover, most downloads hung until their own timeouts.

**Cause.** The prompt has zero for both sequence numbers. A router that tracks connections calls that invalid for three in four.

**Open.** No fix has been tried.

**Test.** None. It needs a kernel that tracks connections, and which of them hang is chance.
