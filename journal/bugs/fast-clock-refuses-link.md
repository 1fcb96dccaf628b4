# fast-clock-refuses-link: a box that restarted in a cut with a fast clock refused good links

**Showed.** 15 s after such a restart, a box that held the version answered a link with two hours to run with 503.

**Cause.** A box forgot at each start that its date was current, and so had only its own clock.

**Fix.** The date is kept through a restart by the kernel's uptime: see [the entry](../date-through-a-restart.md). That doesn't cover a
machine that *reboots* in a cut with a wrong clock. It refuses still, even if a box in its reach has the date.

**Test.** `TestABoxThatRestartsInACutWithAFastClockTellsGoodLinksFromExpiredOnes` in `lab/e2e/clocks`, which fails without the fix.

**Cost.** One more small file among a box's credentials.
