# silent-source: a holder that answered probes and sent no bytes stayed the first choice

**Found by** the independent reviews of `903b918`.

**Showed.** With two good copies in reach and no cut, reads took 5 to 11 s.

**Cause.** Each request to it was hedged and answered by another box, so none waited long enough to count against it. That used up the
budget for hedges, and requests then waited their full 5 s.

**Fix.** A box that a later request overtakes is asked last, until it sends anything. One that was only late clears itself a moment
afterwards. After half a second of silence, requests that are out to it are replaced outside the budget.
The fault check then showed a thief's relay swallowing the requests to every holder, so that none was overtaken. So a request to another site that has had
nothing for 1.2 s is replaced too, and if every source has been asked there is a search at once, which asks the boxes themselves.

**Test.** `TestANearHolderThatSendsNothingIsPassedOver` in `internal/read/delivery`, which fails without the fix. No read takes 2 s.
So do `TestASourceThatSendsNothingIsReplacedThoughNoHedgeIsLeft` and `TestRequestsThatAllGoUnansweredLeadToASearchLongBeforeTheyAreGivenUp` in `internal/read/fetch/machine`.

**Cost.** A holder whose one answer was lost is the last choice for a minute. On a link that takes over 1.2 s for a chunk, a few chunks cross twice.

**Attack.** An independent tester had two real boxes claim everything and send nothing, while eight others read objects of up to 3 MB, about half of which those held. All 1,728 reads got the newest version whole.
Two took about 5.5 s, which did not recur in six more rounds, and the rest under 1 s.
