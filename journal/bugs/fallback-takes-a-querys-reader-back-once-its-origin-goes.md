# fallback-takes-a-querys-reader-back-once-its-origin-goes: a query's reader gets the older fallback once its origin has gone

**Found by** an independent check of the fixes.

**Showed.** With cookies it gets the shell, with a higher `Tidewater-Rerouted`. With a bare least version it gets 503.

**Cause.** The path has no file any more, so the fallback answers.

**Fix.** None changes this answer. The page ends with its origin, and [the URL is rerouted](../gone-origins.md) at that position, which is above the page's version. The fallback and the 503 both have it,
as after a change of rules, and a box that lacks it refuses the client. Trying the query's answer first was built, and undone: [it hid pages that were deployed later](gone-origins-query-hides-a-deployed-page.md).

**Test.** `TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack` in `lab/e2e/buckets`.

**Cost.** A client with only a least version must heed `Tidewater-Rerouted`.
