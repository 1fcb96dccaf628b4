# origin-cut-short: a third of an origin's file became a whole version

**Found by** the independent reviews of `903b918`.

**Showed.** An HTTP/1.0 origin that sent no length died in mid-answer, and every box served 100,000 of its 300,000 bytes as
a version.

**Cause.** The connection's end was taken for the object's.

**Fix.** A 200 with neither a length nor chunks is never published. The origin is asked once more without `Connection:
close`, since some servers drop their chunks for that, and then the reader gets 502. Comparing two fetches was set aside: a
program that fails at the same byte each time would pass.

**Test.** `TestAnAnswerThatEndsOnlyWithItsConnectionIsNoObject` and
`TestAnOriginThatSendsChunksOnlyOnAnOpenConnectionIsAskedForThem` in `internal/read/origin`, which fail without the fix. The
case prints "no part was served as the whole".

**Cost.** An origin that never frames its answers can't stand behind a bucket. One that does so only on an open connection
gets two requests for each fetch.

**Attack.** An independent check tried 68 answers on real boxes: chunks cut at each place and size, gzip, 206, an unasked
304, cut headers, and HTTP/1.0 with a length, which works. A 200 with the `Content-Range` of a part was published, and now
gets 502 (`TestAnAnswerThatCallsItselfAPartIsNoObject`). An answer with no length that said `private` no longer withdrew what
had been fetched, and now does (`TestAnOriginNeedsNoLengthToSayThatAnAnswerIsPrivate`). The 502 stays: a program that dies at
one byte each time sends exactly what an honest one with a shorter file does, so no number of fetches tells them apart. Nor
can a part that an earlier build published be recognised, and a 304 confirms it until the name is removed and purged.
