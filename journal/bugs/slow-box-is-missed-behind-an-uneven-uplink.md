# slow-box-is-missed-behind-an-uneven-uplink: in a site of three with jitter or loss on its uplink, a box with a tenth of its CPU kept its roles

**Found by** `TestASlowBoxLosesItsRolesAndGetsThemBack/slow-cpu` in `lab/faults`, on lossy packet links, in two runs of two.

**Showed.** The box was not found slow in a minute. It cost time, and no answer.

**Cause.** A verdict needs two controls that are four times as prompt as the suspect. A site of three has only one of its own, so the other is in another site.
A suspect that is 50 ms late allows a control 7 ms. Jitter took that, and one lost packet disqualified the control for seconds, by its peak.

**Fix.** Beside a site-mate, a far control's delay counts only beyond what is never held against a far box: 50 ms and a round trip. The site-mate shows whether the judge's own end is slow.
In a site of two, where every control is far, nothing changes.

**Test.** `TestASlowBoxInASiteOfThreeIsFoundBehindAnUnevenUplink` in `internal/transport/mesh`, which fails without the fix. On the same lossy links, the box was then found in 2.7 s (one run).

**Cost.** None was measured. A site with an uneven uplink now condemns as readily as one with a clean uplink always did.
