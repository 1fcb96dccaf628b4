# two-ledgers guide: the recovery guide's cure destroyed versions that both ledgers had

**Found by** the independent reviews of `903b918`.

**Showed.** An independent check forced a recovery on two boxes, and followed "Two ledgers" to the letter. 12 of 100 versions
from before the recovery had no copy afterwards.

**Cause.** The guide had every box of one side emptied at once, and `status` and the alert said so too. The sides share one
floor, so about an eighth of everything had all three copies on that side.

**Fix.** The cure is one more recovery, on the kept side. Between networks that never were one, it moves the ledger aside. Neither deletes anything. `status` and the alert say to empty no disk.

**Test.** `TestTheGuidesCureForTwoLedgersKeepsWhatBothHad` in `lab/e2e` takes the commands from the guide, and runs them on the
three holders of a version. It fails with the old cure in their place. The case has the old cure written into it, and so still
fails; a copy that does what the guide now says prints `nothing was lost`.

**Cost.** None.

**Attack.** An independent check followed both of the guide's cures on ten real boxes. Each left all 100 older versions on their floor, and a box of the side
that was given up took a publish afterwards. `status` doesn't say which boxes follow which leader once the ledgers have stopped, so the guide no longer says that it does.
