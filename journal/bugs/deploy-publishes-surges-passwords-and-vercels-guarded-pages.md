# deploy-publishes-surges-passwords-and-vercels-guarded-pages: `deploy` missed four more guards

**Found by** an independent check of the fixes.

**Showed.** It published Surge's passwords, and pages behind a middleware, an `ignore` list or a route to 404.

**Cause.** It knows other hosts' guards by their names.

**Fix.** It knows these too. Those of a host that it doesn't know will still pass.

**Test.** `TestADeployRefusesAFolderThatAnotherHostWouldProtect` in `internal/cli`.

**Cost.** None.
