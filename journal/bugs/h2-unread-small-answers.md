# h2-unread-small-answers: HTTP/2 answers that nobody read were on nobody's account, some for ever

**Showed.** With a window of zero, 100 connections of 250 small requests took a box to 835 MB, and kept it there. Once handlers' short
answers were charged, the same could be done with a bad header, or with `OPTIONS *` and no body.

**Cause.** net/http sends a short answer after its handler has returned. It also answers some requests itself, with no handler of ours. And
a write had a deadline only if its handler set one, which `/-/boxes`, `/healthz` and S3's XML did not.

**Fix.** The port, and no handler, gives every write, flush and last buffer its minute, on every port. A short answer is flushed while it is
still charged. The port follows the frames of an HTTP/2 connection (`express/streams.go`), and charges each stream from its first frame
until a handler takes it over. So it hands net/http the decrypted stream, and puts `Request.TLS` back itself. net/http's own refusals get
the same minute.

**Test.** `TestAnAnswerThatNoHandlerMadeIsChargedToo`, `TestEveryAnswerThatIsNotTakenIsBrokenOff` and
`TestAskingWhetherTheServerIsThereWaitsForNoBody` in `internal/httpd/server`, which fail without the fix, and the attack `HTTP2 unread
refusals` in `lab/faults`. The case passes.

**Cost.** A timer is set and cleared for each write outside the fast path.
