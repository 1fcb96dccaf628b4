# s3-refuses-debians-chunked-uploads-over-tls: a right signature got 403

**Found by** an independent tester of S3 tools and browsers.

**Showed.** Debian's `aws` got `SignatureDoesNotMatch` for uploads with a checksum in a trailer.

**Cause.** It signs `Transfer-Encoding`, which the port did not show to handlers.

**Fix.** It does.

**Test.** `TestAHandlerIsToldThatABodyIsChunked` in `internal/httpd/server`.

**Cost.** None.
