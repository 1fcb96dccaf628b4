# lost-staged-version-cannot-be-released: `fsck` named a lost deployed file by a number that `rm --version` denied

**Found by** an independent check.

**Showed.** All copies of a deployed file were lost. `status` said to publish it again and release the lost version, but the number that `fsck` gave was no version, and the finding stayed. So it was with a compressed form.

**Cause.** Such bytes have a record and a number of their own, which goes only with the last version that refers to it.

**Fix.** `fsck` names those versions. It says when only a compressed form is lost, lest a version that can be read be released for nothing.

**Test.** `TestWhatFsckCallsLostCanBeErased` in `lab/e2e/sites`, which fails without the fix.

**Cost.** For each lost file, a walk through its name's later versions. The answer has one more field.

**Attack.** An independent check reran the case, and saw the test fail with the fix undone. On real boxes it destroyed a file that 13 releases shared, and another's compressed forms.
After a new deploy, and two rounds of releasing what `fsck` named, `fsck` called nothing lost, and both names were served.
