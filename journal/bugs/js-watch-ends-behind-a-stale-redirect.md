# js-watch-ends-behind-a-stale-redirect: a cut ended a JavaScript watch of a redirected name for good

**Found by** an independent check of the clients.

**Showed.** A site redirected a path, and the box was cut off with no copy of the target. A watch of the path threw a `Refusal` with status 503, and showed nothing after the heal, in 2 runs of 2. A watch of the target itself went on.
In both clients, a read of the path gave up after one round of the boxes, and not five.

**Cause.** Whatever lies behind a stale redirect is marked stale, and both clients took any stale refusal for a stale deletion, which stands after one round. The JavaScript watch ended on any refusal but a 404.

**Fix.** A 5xx is tried again, whatever led to it. The JavaScript watch ends only on a refusal that every box would repeat, as the Go one does, and a stale one is not that.
The Go client no longer compares a stale 401 with the versions that it has seen, which turned it into "a concurrent read saw a newer version".

**Test.** `TestA503BehindAStaleRedirectIsTriedAgain` and `TestA401BehindAStaleRedirectIsNotTakenForADeletion` in `client` fail without the fix.
So do "a 503 behind a stale redirect is tried again" and "a watch outlasts any refusal behind a stale redirect" in `client/js`.

**Cost.** Such a read takes 1.5 s longer to fail, like any other that no box can answer.

**Attack.** An independent check saw the two Go tests and the two JavaScript tests fail with the fix undone, and the case that first showed the bug pass on real boxes, once. It looked for other holes only by reading, and found none.
