# certificate-drops-a-bundle-without-a-word: an intermediate in a `.p7b` was left out

**Found by** an independent check of ordinary files.

**Showed.** `tidewater certificate` succeeded, and clients refused the bare certificate.

**Cause.** `tls.X509KeyPair` skips any block that is not labelled `CERTIFICATE`.

**Fix.** A chain is refused if it has a block that is no certificate, key, parameters, request or revocation list.

**Test.** `TestAChainIsTakenWholeOrRefused` in `internal/auth/certificate`.

**Cost.** A box whose `--tls-cert` has such a block no longer starts.
