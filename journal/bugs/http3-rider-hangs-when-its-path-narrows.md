# http3-rider-hangs-when-its-path-narrows: HTTP/3 goes on sending datagrams that its path no longer takes

**Found by** an independent tester.

**Showed.** When a route's MTU fell from 1500 to 1400, no read of that rider's ended for 57 s.

**Cause.** quic-go's search for the path's MTU only ever raises the size.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueAnHTTP3RiderIsServedAfterItsPathNarrows` in `internal/httpd/server` is expected to fail. Its route sends no ICMP.
