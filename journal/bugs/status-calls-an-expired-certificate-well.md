# status-calls-an-expired-certificate-well: "Nothing is wrong", while every handshake failed

**Found by** an independent tester of the operator's tools.

**Showed.** The riders' certificate ran out, and no box answered DNS.

**Cause.** Only steered names were tested.

**Fix.** Each box says whether a certificate that it serves has expired, or it has none, and that is a critical finding.

**Test.** `TestAWrongCertificateIsCriticalOnlyIfDNSWouldGiveItOut` in `internal/observe/diagnosis`.

**Cost.** None.
