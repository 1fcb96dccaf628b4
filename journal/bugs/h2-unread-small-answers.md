# h2-unread-small-answers: HTTP/2 answers that nobody read were on nobody's account, some for ever

**Found by** the independent reviews of `903b918`.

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

**Attack.** An independent check spoke HTTP/2 to the riders', S3 and admin ports with curl, and to the riders' with Go and Chromium (600
fetches, a third of them given up). It also sent 3,000 damaged conversations in random pieces, and the preface without ALPN. Answers were
right, a service was told of TLS, and the charges went back to zero. A short answer whose handler gives no `Content-Length`, such as
`/healthz`, now has none in HTTP/2. Two other ways to take the memory worked, and are mended: [trailers](announced-trailers-take-memory.md)
and [handshakes](tls-handshake-takes-memory.md). Floods of pings, long names and long queries stayed under 300 MB.
