# sigterm-cuts-an-http2-download-behind-a-tcp-proxy: a stop cut a download that a proxy was holding

**Found by** an independent tester of S3 tools and browsers.

**Showed.** An HTTP/2 download of 6 s through socat lost its second half.

**Cause.** The connection was closed once the proxy's kernel had the bytes. The client's next `WINDOW_UPDATE` drew a reset.

**Fix.** A stopping port keeps a connection for 2 s after each such frame.

**Test.** `TestAStoppingPortKeepsAConnectionWhoseClientGoesOnAskingForMore` in `internal/httpd/connlimit`.

**Cost.** A stop may take 2 s longer. A client that sends them more seldom can still be cut.
