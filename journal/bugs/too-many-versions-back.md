# too-many-versions-back: a cut-off box refused the version that it held, since 1,030 had followed it

**Found by** the independent reviews of `903b918`.

**Showed.** A box heard of 1,030 new versions of a scoreboard in a moment's heal, and was cut off again. It answered 503, and served the old
one by its number.

**Cause.** One question holds 1,024 versions, and a read asked only one.

**Fix.** A read goes on a page at a time, until it finds a version or its time is up. After the first page it asks only its site and boxes
with an open connection, so it dials nobody. Four reads at a time may look so far back.

**Test.** `TestACutOffSiteLooksPastThousandsOfVersionsThatItCannotReach` in `internal/read/delivery`, which fails without the fix. The case
prints "it served what it holds". The assertion that there is an end to looking back is gone.

**Cost.** A read that is refused in a cut now walks all of its name's history first.

**Attack.** An independent tester had 400 readers at once ask a cut-off site of real boxes for a name whose version in reach was about 3,000 back. All
were served within 2.1 s.
