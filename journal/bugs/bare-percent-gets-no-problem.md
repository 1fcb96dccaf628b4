# bare-percent-gets-no-problem: a path with a bare `%` got a reset stream, or a 400 in plain text

**Found by** an independent tester of the ports.

**Showed.** `/sale/50%` got `PROTOCOL_ERROR` in HTTP/2. In HTTP/1.1 it got 400, without the `application/problem+json` body that every refusal is to have.

**Cause.** The ports refused such a request by themselves, as Go's server does.

**Fix.** Both give 400, and every refusal of a request that can't be read has such a body.

**Test.** `TestAPathWithABarePercentSignGetsAProblemInEitherProtocol` in `internal/httpd/server`.

**Cost.** None.
