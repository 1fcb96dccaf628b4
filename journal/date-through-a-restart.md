# The date outlives the process

## The problem

`lab/faults/check -seed 6103 -run TestSoakWithBuckets` once had [16 violations of `visible`](fault-check.md). Every box had
restarted, two sites were cut off 6 s later, and a box there with a fast clock answered 503 to good signed links. The same
refusal had been [excused in the judge](audits/changed-tests.md) once before, where the system should have been mended.

The record was lost, and a second run of that shape and seed passed, since a seed fixes the faults and not their timing. So
the cause is by reading. A box took the date for current only when it held a lease *and* had a date from the present leader,
and it forgot that at each start. Six seconds after a restart of all the voters, a box may have been neither. It can still
hear, from a site-mate, of a write that was acknowledged in those seconds, and the judge took that for word from a leader.

So the judge's excuse was a guess at the box's state, and the box's rule threw away something that it had known seconds before.
`TestABoxThatRestartsInACutWithAFastClockTellsGoodLinksFromExpiredOnes`, in `lab/e2e/clocks`, got that 503 from the old build.

## What a restarted box could go by

The last date in its ledger is a lower bound. What it lacks is how long it was down: a right clock after a week without power
looks just like one that is a week fast.

| | why not, or why |
| --- | --- |
| The lower bound alone, ignoring the wall clock | A box with a *right* clock would then honour links that expired while it was down. |
| Its clock's error as last measured | The error changes at exactly these moments: NTP steps the clock at a boot, or the battery is dead. A clock that was fast and has been put right would be taken for slow, and would prolong links. |
| A site-mate's date | An ordinary box may lie, so it would have to be a trusted one, and few sites have any. Site-mates also tend to lose power together. |
| Any newer date in the log | It may have been written long before it arrived. It is a better lower bound, and already used as one. |
| **The kernel's uptime** (chosen) | It runs on while the process is down, and nobody can set it. It is what carries the date through a cut anyway. |

Only the last was built. A box keeps one number, the voters' date when its kernel started, with the boot's ID
(`internal/ledger/bootdate`). That lies among its credentials, so a wiped or old disk doesn't take it along. It is rewritten only
when it is a second out, and never synced, since it is worthless after a reboot.

## What it changed

- A crash, an upgrade or a lost disk no longer costs the date, so neither a fast clock refuses links there nor a slow one prolongs them.
- The judge's excuse is gone: any 503 to a good link that is owed is now a violation. One run of that shape and seed then had none, in
  292,000 reads, 73 kills, 14 cuts and 99 jumps of clocks. That alone shows little, since the old build had passed once too.
- The simulation's boxes keep the date too, and lose it in a cut of power. Its check that a box which claims to know the date is within
  30 s of the truth now covers restarts.

**It broke the renewal of certificates at first.** A trusted box that the others turn away renews its own certificate if its clock
agrees that it has run out. It asked `Now`, which was its own clock only while it lacked the date. In
`TestTrustedBoxesMeetAgainAfterTheirCertificatesHaveRunOut` every wall clock jumps by months, so the date that was kept was the one that was
wrong, and a box stayed locked out. By reading, so would one that had been running behind a cut. It now asks the wall clock itself.

**What is left:** a machine that has *rebooted*, has a wrong clock, and has heard from no leader since, nor [from a trusted box](bugs/fast-clock-refuses-link.md). The fault check kills processes
and never reboots, so only the simulation and the unit tests reach that case. Systems other than Linux have no boot ID, and lose the date as before.
