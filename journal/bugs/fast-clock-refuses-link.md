# fast-clock-refuses-link: a box that restarted in a cut with a fast clock refused good links

**Found by** the independent reviews of `903b918`.

**Showed.** 15 s after such a restart, a box that held the version answered a link with two hours to run with 503.

**Cause.** A box forgot at each start that its date was current, and so had only its own clock.

**Fix.** The date is kept through a restart by the kernel's uptime: see [the entry](../date-through-a-restart.md).
A machine that *reboots* in a cut takes the date, at first hand, from a trusted box of its site, or from any other trusted box that it polls.
One that polls none asks through its parent. The first trusted box on the way signs its date with the asker's nonce. A box passes on ten such
questions a second at most, and dials nobody for them, so no trusted box's load grows with the network. With no trusted box on its side, a rebooted box still has only its own clock.

**Test.** `TestABoxThatRestartsInACutWithAFastClockTellsGoodLinksFromExpiredOnes` in `lab/e2e/clocks`, and
`TestAMachineThatRebootsInACutTakesTheDateFromATrustedBox` and `TestAMachineThatRebootsBelowAnOrdinaryBoxLearnsTheDate` in `internal/ledger`. Each fails without its part of the fix.
`TestAStolenParentCannotPlayBackASignedDate` shows that the nonce is needed.

**Cost.** One more small file among a box's credentials, a new field in a poll and in its answer, and a new kind of message.

**Attack.** An independent tester reran the case, which passes. The signed date was only read, and no fault was found in it.
