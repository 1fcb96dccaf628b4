# thin-link-worse-than-cut: on a thin link a box never caught up, and refused what it had served with no link

**Found by** the independent reviews of `903b918`.

**Showed.** At 0.3 Mbit/s a box refused 58 of 90 reads of an unchanged map, and was as far behind after 90 s as before.

**Cause.** A pull was always of 256 KB, and was thrown away unless it came within 5 s. And a box that had heard that it was behind
held every read, whatever its name, and then refused it.

**Fix.** The asker names the size: a quarter after a timeout, and double after a full answer that came quickly. A box that is behind asks a
trusted box whether the name has changed (`internal/ledger/consult`), and serves it if not. With no answer it serves as in a cut, after 9 s.
What is left: an answer can't be shorter than one signed run of its sender's log, which may be 256 KB at a box that has itself just caught up.

**Test.** `TestABoxCatchesUpOverALinkThatIsTooThinForFullAnswers`, `TestABoxThatIsBehindLearnsWhichNamesThatBearsOn` and
`TestAThiefCannotPlayBackAnOpinion` in `internal/ledger`; `TestABoxThatHasHeardThatItIsBehindServesNoOldVersion` in `internal/read/delivery`.

**Cost.** A new field in a poll, and a new kind of message. After a cut, catching up takes up to seven more round trips. A box that gets neither
entries nor an opinion for 9 s now serves a version that may be old, marked stale, where it refused; three tests' expectations changed with that. That [served closed buckets](late-box-serves-a-closed-bucket-after-its-hold.md), and was taken back.

**Attack.** An independent check read what an opinion covers for rules, fallbacks, origins and private buckets. It found no way to private bytes or to an
unmarked old version, but [needless refusals](opinion-too-blunt.md). A thief can still take all the places for questions at an ordinary parent, and
so have its other children wait their 9 s. The fault suite's tests of overload, snatches, the deadline and a long theft passed.
