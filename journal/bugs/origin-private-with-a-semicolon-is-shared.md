# origin-private-with-a-semicolon-is-shared: an origin's `private; max-age=0` was given to everybody

**Found by** an independent check of the clients and connectors.

**Showed.** An origin's answer with `Cache-Control: private; max-age=0` or `no-cache; no-store` was published, and served for an hour, in 2 runs of 2. With a comma it got 502. Such headers are malformed, but servers do send them.

**Cause.** Directives were parted only at commas, so the whole header was one unknown directive. Of two `max-age`s the last won.

**Fix.** Semicolons and spaces part them too, outside quotes. Of two ages with one name, the shorter counts.

**Test.** `TestAMalformedCacheControlStillKeepsAnAnswerPrivate` and `TestAMalformedCacheControlLastsNoLongerThanItSays` in `internal/read/origin` fail without the fix.

**Cost.** Such objects now get 502, once they are next checked or purged. `public; max-age=60` lasts a minute, and not an hour.

**Attack.** An independent check saw both tests fail with the fix undone, and sent 14 headers through real boxes: mixed separators and case, escaped and unclosed quotes, empty values. None that said `private` or `no-store` outside a quoted value was shared.
An answer that sets a cookie with `no-cache; max-age=0` is now shared, as it is with a comma; by reading, it got 502 before.
