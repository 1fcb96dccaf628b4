# away-then-blind: a box that had been away while its disk was changed, and then could not get the ledger, was replaced late

**Found by** an independent check of the fix for [blind-holder](blind-holder.md).

**Showed.** In simulated time. A box was down for 29 to 38 s, and came back wiped and unable to get the ledger. Its versions were still short 60 s
later.

**Cause.** Its absence counted as a flap, and [the grace for a copy that it can't account for](blind-holder.md) was doubled for that, as a silence's is.

**Fix.** Flaps lengthen only the grace of a box that is silent, and only silences count as flaps.

**Test.** `TestABoxThatWasAwayWhileItsDiskWasChangedIsReplacedInTime` in `internal/custody/repair`, which fails without the fix.

**Cost.** A box whose disk stalls for over 30 s again and again has its copies made again each time, at the bounded rate.

**Attack.** An independent tester read the change and found nothing. Its test fails when flaps are again allowed to lengthen an unsure box's grace. It was not tried on real boxes.
