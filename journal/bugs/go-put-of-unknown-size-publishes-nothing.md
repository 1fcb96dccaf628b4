# go-put-of-unknown-size-publishes-nothing: `Put` with a size of -1 published an empty version

**Found by** an independent check of the clients.

**Showed.** In the Go client, `Put` with a size of -1, which means "unknown" in `net/http`, returned no error and made an empty version the newest, in 2 runs of 2. The earlier version was kept.

**Cause.** A body was sent only for a size above zero.

**Fix.** A negative size is refused before anything is sent.

**Test.** `TestAPutOfUnknownSizeSendsNothing` in `client` fails without the fix.

**Cost.** None.

**Attack.** An independent check saw the test fail with the fix undone. On real boxes a size of -1 was refused, and the name kept its version.
