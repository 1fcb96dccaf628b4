# release-believes-any-server: `rm --version` succeeded on any server's 204

**Found by** an independent check of the fix for [purge-and-token-create-believe-any-server](purge-and-token-create-believe-any-server.md), which missed it.

**Showed.** The command, and the Go client's `Release`, reported success against a server that was no box.

**Cause.** The release of an older version makes no new one, so its answer had no mark.

**Fix.** A deletion's answer has `Tidewater-Position`, and the client requires that or a version.
A server that gives a box's own answers, such as `ok` at `/healthz` and then a 204, is still believed: only TLS can tell it from a box.

**Test.** `TestAnotherServersSuccessIsNotAWrites` in `client` fails without the fix. The case passes.

**Cost.** At a box of an earlier build, an older version is released, and the client says that it may not have been.

**Attack.** An independent check ran `rm`, with and without `--version`, against servers that gave 200, 202 and 204. None was believed.
At real boxes it released older and newest versions, and an older command still did. At a box of the build before, the command said that it was unsure, as above.
