# go-get-is-starved-by-its-own-puts: a slow `Get` fails while its `Client` keeps publishing that name

**Found by** an independent check of the fix for [go-get-is-starved-by-its-own-watch](go-get-is-starved-by-its-own-watch.md), whose new test no longer raises the version by `Remember`, as a write does.

**Showed.** In simulated time, one `Client` put a name once a second, and a download of it took 3.3 s. `Get` failed after five downloads. Nothing wrong was returned.

**Cause.** A `Client` returns no version older than one that it has told of, and a write tells of its own. An overtaken download holds back only the name's reads.

**Weighed.** Holding back writes too would stall a live feed for the sake of one slow reader. Letting a `Get` return what was newest when it began would weaken the client's rule. Neither was built. A second `Client` for the downloads avoids it.

**Test.** `TestAGetEndsThoughItsClientKeepsPublishingThatName` in `client` is expected to fail.
