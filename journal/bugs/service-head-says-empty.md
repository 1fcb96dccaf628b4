# service-head-says-empty: a HEAD of a service said that the answer was empty

**Found by** an independent tester of the clients and connectors.

**Showed.** Go's `http.FileServer`, run as a service, gave a `GET` 500 bytes and a `HEAD` `Content-Length: 0`.

**Cause.** The box put the length of the output in place of the service's own, though the output of a `HEAD` rightly has no body.

**Fix.** A `HEAD` with no body keeps the service's length, or has none.

**Test.** `TestAHeadHasTheLengthThatItsServiceGives` in `internal/service` fails without the fix. The case passes.

**Cost.** None.

**Attack.** Its test fails with the fix undone. On real boxes, an independent check saw a service's length passed on. So was one that was no number, and so were two that differed
(`service-head-passes-a-bad-length`).
