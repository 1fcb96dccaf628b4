# blind-judges: the fault check's judge excused far more than the promises do

**Found by** the independent reviews of `903b918`.

**Showed.** By reading it. Any refusal to a client with cookies was excused while any fault was in force anywhere. A thief's whole site was
exempt from three rules. A service's call was never held to `visible` or `candid`, and a failed one wasn't even recorded. No good link was owed at a host name.

**Cause.** Each excuse had been made as wide as was convenient, and not as narrow as its reason.

**Fix.** A cookie excuses a refusal only if its client has seen a newer version of the name, a later release, or over 60 newer names. A thief's
site-mate may refuse, or serve an older version marked stale, only what isn't on its own floor. It may not hang, or serve what was deleted.
Calls are recorded whatever they get, and are owed what reads are while their service is in reach. A host name is owed once the box has heard of
any later write. The 404 of a deletion must be marked stale like any other answer.

**Test.** The scenes of `excuses_test.go` in `lab/faults/judge` plant a violation of each, beside the answer that is still excused. The stricter
rules found nothing more on real boxes: see [the runs](../audits/outside-check.md#the-fault-checks-stricter-judge).

The lab and the simulation at size had [blind spots of their own](labs-excuse-refusals.md).

**Cost.** None.

**Attack.** An independent check read each changed rule beside the old one, and found none that excuses more than it did.
