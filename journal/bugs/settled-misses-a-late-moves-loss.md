# settled-misses-a-late-moves-loss: the outside check's new rule was less strict than the one that it replaced

**Found by** an independent check of [that replacement](fourth-copy-outlasts-a-drain.md), with planted records. No box did this.

**Showed.** A move that was under way at the end could leave a version with two copies, or none, if its publish was kept and never acknowledged. A fourth copy also passed if the check itself destroyed it.

**Cause.** Any end of a move counted as a good one, and the rule `floor` judged only what was acknowledged.

**Fix.** From the end on, `floor` judges every version that is kept. A late move must end by a box letting go. The run waits for a site's kept files too.

**Test.** Three plants of `TestOnlyABriefNewMoveExcusesAFourthCopyAtTheEnd` in `lab/promises` were missed without the fix.

**Cost.** None.

**Attack.** An independent check gave twelve planted records to this judge and to that of `3bf9247d`. A late move that leaves two copies or none, never ends or is slow now fails, as does a failed upload that outlasts the end.
It still excuses five or six copies at the end, if they are three within 25 s. Once no move is under way it does not look for a new fourth copy, nor after the end for a new file of a failed upload; the old judge fails those plants, but its runs did not wait beyond the end.
