# starved-one-way-cut: a starved box behind a one-way cut refused what it held

**Found by** the independent reviews of `903b918`.

**Showed.** 3 of 35 reads of an unchanged map were held for 10 s, and refused.

**Cause.** Hearing other boxes talk counted as being in reach, though none of its own questions was answered.

**Fix.** A read that has waited in vain is refused only if the box is being answered, or was told that the name has changed.
See [thin-link-worse-than-cut](thin-link-worse-than-cut.md).

**Test.** `TestScripts/but_not_if_it_only_hears_them_talk,_and_none_answers` in `internal/read/version`, which fails without the fix.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix. On real boxes it starved either box of a site and then both, with the cut outward, and both with it inward. It read a name that had changed and one that had not.
None of 500 reads was refused, and none was old and unmarked after 10 s. When the boxes ran for only 40 ms in each second, 18 of 100 reads took over 10 s, and up to 16 s.
