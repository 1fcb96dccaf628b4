# fast-links-overload-waits-at-the-gate: publishes wait for longer and longer, and are not refused

**Found by** the developer of [the fix for thin links](overload-waits-in-two-lines.md).

**Showed** only in a simulation. If the link carries all that the gate lets in within 2 s, an overload waits at the gate until the port is full. By arithmetic that is over 180 Mbit/s for uploads of 250 kB, and less for smaller ones.

**Cause.** The gate's line has no end so long as it moves, and the link then has no line of its own.

**Open.** No limit at the gate was tried. It would also refuse bursts that wait only for slow clients, or for one name's writes, and those are meant to be taken.

**Test.** `TestAnOverloadedPublisherAnswersInTimeThoughItsLinkTakesAllThatItsGateLetsIn` is expected to fail.

**Cost.** None.
