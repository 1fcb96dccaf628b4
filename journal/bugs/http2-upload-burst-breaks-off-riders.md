# http2-upload-burst-breaks-off-riders: a burst of HTTP/2 uploads evicted riders

**Found by** an independent tester of S3 tools and browsers.

**Showed.** 720 uploads on three connections broke off 6 of 6 steady downloads.

**Cause.** Each stream may bring 256 KiB before it has a place in line, on a connection that can't be evicted.

**Fix.** Once three quarters of a port's memory are held, a connection with over eight streams is refused new uploads, and those that have no place.

**Test.** `TestUploadsThatLieUnreadAreRefusedOnceThePortIsShortOfMemory` in `internal/httpd/h2`.

**Cost.** They get `REFUSED_STREAM` in place of 503.
