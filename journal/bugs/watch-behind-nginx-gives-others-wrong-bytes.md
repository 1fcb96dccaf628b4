# watch-behind-nginx-gives-others-wrong-bytes: behind nginx, one client's watch was answered to another's read

**Found by** an independent tester of the clients and connectors.

**Showed.** With no fault, and a stock nginx that keeps its connections to a box, 41 of 8,285 plain reads got 200 with a watched name's version and length, and wrong bytes.

**Cause.** A box sent `102` to any request that it held. nginx takes that for the answer. A watch is a `HEAD`, whose answer has no body, so nginx reused the connection
while the box still held the request. Varnish fails such a read outright.

**Fix.** A `102` goes only to a `GET` that asks for it, with `Prefer: processing`. A `HEAD` never gets one, so no stranger can bring this on.

**Test.** `TestAnInterimAnswerGoesOnlyToAGetThatAsksForIt` in `internal/frontend/web` fails without the fix. The case now has no wrong answer in 9,221 reads.
The Go client, the lab's client and `TestAHeldReadsClientHearsThatTheBoxIsAtWork` now send that preference.

**Cost.** The protocol changed. A Go client of an earlier build that sets `Wait`, and any `Head` that does, hears nothing while it is held, and so asks the other boxes too.

**Attack.** An independent check sent a real box's three ports 3,450 requests of five methods, with ranges, conditions, bodies and `Expect`, each with another behind it. No connection that stayed open was out of step.
Strangers then asked for `102`s by `GET` and `HEAD`, through Varnish and three set-ups of nginx. All 12,546 reads beside them were right. The test fails with the fix undone. The two changed tests assert all that they did.
