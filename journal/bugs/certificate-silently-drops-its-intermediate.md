# certificate-silently-drops-its-intermediate: a chain lost its intermediate, and the command succeeded

**Found by** an independent tester who tried public bug reports.

**Showed.** With a byte order mark between two joined files, no client could connect afterwards.

**Cause.** The TLS library passes over any PEM block that it can't decode.

**Fix.** One parser serves the command and a box's own files. It takes files as they are really joined, and refuses a chain with a block that it can't decode.

**Test.** `TestAChainIsTakenWholeOrRefused` in `internal/auth/certificate`.

**Cost.** A box whose own file has a damaged block does not start.
