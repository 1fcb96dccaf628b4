# proxys-404-locks-the-go-client-out: a proxy's own 404 was taken for the network's

**Found by** an independent tester of the clients.

**Showed.** With a dead box behind nginx, both clients reported a name as missing, and a Go client that was resuming could never read it again.

**Cause.** They believed any 4xx.

**Fix.** A 4xx with no mark of a box counts as a 502: a read moves on, and a write is in doubt. A site's error page has `Tidewater-Source` as its mark.

**Test.** `TestAProxysOwn404IsNoAnswer` in `client`, and its twin in `client/js`.

**Cost.** A proxy's own refusal takes five rounds to be reported.
