# tls-handshake-takes-memory: a stranger's TLS handshakes took a box to 830 MB

**Found by** an independent check of the fix for [h2-unread-small-answers](h2-unread-small-answers.md).

**Showed.** At the peer port, 256 strangers each showed a certificate of 240 KB with 80,000 names, and the box reached 830 MB. At the
riders' port, 2,500 hellos of 60 KB took it to 522 MB.

**Cause.** TLS reads and parses a handshake's message of up to 256 KB before anything of ours can judge it. Handshakes were bounded in
number, and charged as if of the usual size.

**Fix.** The peer port reads 8 KiB of a handshake at most. The other ports charge for whatever is beyond 4 KiB, and let TLS read no more
than 20 KiB without giving a byte, which also bounds such a message after the handshake (`express/sealed.go`).

**Test.** `TestCertificatesThatAreFarLongerThanAnyBoxsAreNotRead` in `internal/transport/mesh` and
`TestAHandshakeThatIsFarLongerThanAnyClientsIsBrokenOff` in `internal/httpd/server`, which fail without the fix. The attacks now peak at 46
and 81 MB, and hellos just under the limit at 147 MB.

**Cost.** Under TLS a port reads 20 KiB from a socket at a time, at most.

**Attack.** An independent check sent a handshake's message of 60 KB after the handshake, in HTTP/1.1 and in HTTP/2. It was broken off.
That is now `TestALongHandshakeMessageAfterTheHandshakeIsNotRead`, which fails with the bound taken out.
