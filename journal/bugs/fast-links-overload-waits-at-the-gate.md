# fast-links-overload-waits-at-the-gate: publishes wait for longer and longer, and are not refused

**Found by** the developer of [the fix for thin links](overload-waits-in-two-lines.md).

**Showed** only in a simulation. If the link carries all that the gate lets in within 2 s, an overload waits at the gate until the port is full. By arithmetic that is over 180 Mbit/s for uploads of 250 kB, and less for smaller ones.

**Cause.** The gate's line has no end so long as it moves, and the link then has no line of its own.

**Fix.** The gate [tells an overload from a burst](../publish-flood.md) by its line's growth, and then holds only what it can serve soon.

**Test.** `TestAnOverloadOfASlowLinkIsAnsweredInTimeThoughThatTakesAllThatIsLetIn` in `internal/httpd/intake`. The test that was expected to fail had a model of the gate, and this has the gate.

**Cost.** An import whose width grows for four seconds is refused in part.
