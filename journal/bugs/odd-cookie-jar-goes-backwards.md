# odd-cookie-jar-goes-backwards: a jar that keeps fewer cookies than it should can go backwards after a burst

**Found by** an independent reading of the documents.

**Showed.** In simulation, after 200 names at once, three jars had lost a name and were not taken for full: one of 30 cookies, one of 100 under a browser's name, and one of a single cookie. With one request at a time none loses any.

**Cause.** The answers of a burst each need a cookie of their own, and the jar drops some.

**[A limit](../refuting-the-limits.md).** No fix is possible. What such a jar sends is just what a sound one sends that has had only the answers whose cookies are left. A box that refused it in a cut would refuse them all.
[Lowering the count](k19-small-cookie-jar-goes-backwards.md) to the 50 that RFC 6265 asks for has already cost [such refusals](cookie-hides-old-version.md). `Tidewater-Min-Version` and the `ETag` have no such limit.

**Test.** `TestASmallJarForgetsNothingIfItSendsOneRequestAtATime` in `internal/auth/session` shows what still holds. It doesn't try [the reference's other cases](../../docs/reference/never-backwards.md#limits).
