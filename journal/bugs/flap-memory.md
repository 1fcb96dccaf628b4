# flap-memory: outages of six hours ago made a repair take 13 minutes

**Found by** the independent reviews of `903b918`.

**Showed.** A box had four short outages, ran steadily for six hours, and died. It was replaced after 12 min 49 s, where a box with no past takes 46
s.

**Cause.** Each flap doubles a box's grace, and flaps were forgotten only when it next came *back*.

**Fix.** Flaps are judged where they are used: none counts if the box had been steady for an hour when the present outage began
(`coHolder.flapsBefore`).

**Test.** `TestOutagesOfLongAgoDoNotDelayARepair` in `internal/custody/repair`, which fails without the fix.

**Cost.** None.

**Attack.** An independent check saw its test fail with the fix taken out, and found that recent flaps delayed a repair that has a deadline:
[away-then-blind](away-then-blind.md), which is fixed.
