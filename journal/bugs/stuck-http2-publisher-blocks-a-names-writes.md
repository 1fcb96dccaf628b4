# stuck-http2-publisher-blocks-a-names-writes: one stuck publisher stopped a name's writes

**Found by** a review of the design, and then an independent tester on real processes.

**Showed.** Another client's puts got 503 after 20 s, for as long as the first did not read.

**Cause.** A look at an HTTP/2 client waited without end for the connection's reader, while its write had the name's turn.

**Fix.** It waits 2 s, once for each stall, and the client then counts as perhaps gone.

**Test.** `TestALookAtAClientThatHasStoppedReadingEndsWhileItsConnectionLasts` in `internal/httpd/h2`.

**Cost.** None.
