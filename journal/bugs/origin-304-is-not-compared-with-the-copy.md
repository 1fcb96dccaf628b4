# origin-304-is-not-compared-with-the-copy: a 304 renewed withdrawn bytes, or an old type

**Found by** an independent check.

**Showed.** An origin restored an older file, or corrected a type. Its 304s said so, and readers kept the old one until a purge.

**Cause.** Any 304 was taken for "unchanged", but for some of its headers.

**Fix.** `confirms` compares validators, length, type and every kept header. If any differs, the file is fetched again.

**Test.** `TestWhich304sConfirmACopy`.

**Cost.** An origin with no ETags, whose 304 has no date, sends the whole file at each check.
