# fast-clock-refuses-link: a box that restarted in a cut with a fast clock refused good links

**Found by** the independent reviews of `903b918`.

**Showed.** 15 s after such a restart, a box that held the version answered a link with two hours to run with 503.

**Cause.** A box forgot at each start that its date was current, and so had only its own clock.

**Fix.** The date is kept through a restart by the kernel's uptime: see [the entry](../date-through-a-restart.md).
A machine that *reboots* in a cut takes the date, at first hand, from a trusted box of its site, or from any other trusted box that it polls.

**Open.** A rebooted box that follows an ordinary site-mate may poll no trusted box, though one in another site is in reach. It refuses still.
If every such box dialled the trusted ones, their load in a cut would grow with the network. A signed date that comes down the tree has not been tried.
`TestAMachineThatRebootsBelowAnOrdinaryBoxLearnsTheDate` in `internal/ledger` shows it, and is expected to fail.

**Test.** `TestABoxThatRestartsInACutWithAFastClockTellsGoodLinksFromExpiredOnes` in `lab/e2e/clocks`, and
`TestAMachineThatRebootsInACutTakesTheDateFromATrustedBox` in `internal/ledger`. Both fail without the fix.

**Cost.** One more small file among a box's credentials, and a new field in a poll and in its answer.
