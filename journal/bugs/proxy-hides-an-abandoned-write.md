# proxy-hides-an-abandoned-write: a write that was given up behind a proxy undoes a later one

**Found by** reading the code.

**Showed.** A put stalls at a box that stays in touch, as on a holder's hung disk. Its client gives up, and writes at another box. The proxy keeps the first connection open, so that put then replaces the second.

**Cause.** An open connection is taken for a client that waits.

**Fix.** A put that is not saved 4 to 5 s after its last byte keeps the fence from that moment, like one that an outage has held up.

**[A limit](../refuting-the-limits.md).** A client that gives up sooner, or whose write is in line, or is still inside the proxy. The box gets exactly the bytes, at the same times, that a waiting rival would send, and such a rival must take effect.
A proxy that delays the whole request defeats even a box that never raises a fence. Only the client can tell them apart, by `If-Match`.

**Test.** `TestAWriteThatHasStalledForFiveSecondsUndoesNoLaterOne` in `internal/api/writes`. `TestAWriteWhoseConnectionStaysOpenMayReplaceARivalOfItsFirstSecond` shows the limit.
`TestKnownIssueAWriteThatAProxyHoldsUndoesNoLaterOneOfAnotherClients` in `internal/box` is expected to fail.

**Cost.** A timer for each put. One that stalls gets 503 if a rival comes first, though its client waits.
