# goaway-is-lost-behind-another-send: a connection ended without saying why

**Found by** a failure of its test on busy cores, about one run in six.

**Showed.** A client that flooded an HTTP/2 connection saw it end with no `GOAWAY`.

**Cause.** If another goroutine was sending, the frame was left to it, and the connection was marked closed before it got there.

**Fix.** The connection waits for that sender, for up to 2 s.

**Test.** `TestAFloodOfFramesThatDoNoWorkEndsItsConnection` in `internal/httpd/h2`.

**Cost.** A faulty client that reads nothing is kept 2 s longer.
