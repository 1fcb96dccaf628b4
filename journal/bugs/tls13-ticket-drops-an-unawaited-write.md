# tls13-ticket-drops-an-unawaited-write: under TLS 1.3, a client that sent a whole write and closed lost it

**Found by** an independent check of the ports.

**Showed.** Python's `ssl` connected, sent a whole `PUT` and closed. It had no effect, 8 times of 8, at any size. Under TLS 1.2 none was lost.

**Cause.** The box sent a session ticket after the handshake. A client that closes with bytes unread resets the connection, and its kernel drops what it has yet to send.

**Fix.** Under TLS 1.3, only a client that offers HTTP/2 is sent a ticket. That one has to read in any case.

**Test.** `TestOnlyAClientThatHasToReadIsSentATicketAfterTheHandshake` in `internal/httpd/server`. On real boxes none of 64 is lost.

**Cost.** A TLS 1.3 client that doesn't offer HTTP/2 can't resume a session. That costs it no round trip, but the certificate's bytes and a signature for each
connection. This was not measured.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. It read the change, and found nothing.
