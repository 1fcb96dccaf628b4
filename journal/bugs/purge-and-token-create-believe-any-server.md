# purge-and-token-create-believe-any-server: three commands succeeded against a server that was no box

**Found by** an independent tester.

**Showed.** `purge` exited 0 on any server's 204. `token create` and `bucket --private` did so on any that answered `{}`.

**Cause.** A purge's answer had no mark, and the look at an admin port before an order took any 200.

**Fix.** A purge's answer has `Tidewater-Version`, and the command requires that. The look requires the very text of `/healthz`.

**Test.** `TestNoCommandBelievesAServerThatAgreesToAnything` in `internal/cli` fails without the fix. Two other tests' stand-ins for a box now answer so. The case passes.

**Cost.** At a box of an earlier build, `purge` is carried out, and the command says that it may not have been.

**Attack.** An independent check ran 19 commands against ten servers that agree to anything. It found a sibling, `release-believes-any-server`: `rm --version` took any 204, and `sign` any `{}`.
A server that also says `ok` at `/healthz` was still believed by `token`, `bucket`, `revoke` and `drain`. The test fails with the fix undone. The two changed tests assert all that they did.
