# service-te-header-breaks-its-http2-answer: a `TE` header broke an HTTP/2 answer

**Found by** an independent tester of the fixes.

**Showed.** curl gave a protocol error.

**Cause.** It was not among the headers that a service can't set.

**Fix.** It is, with `Proxy-Connection`.

**Test.** `TestAServiceSetsNoHeaderThatHTTP2Forbids` in `internal/service`.

**Cost.** None.
