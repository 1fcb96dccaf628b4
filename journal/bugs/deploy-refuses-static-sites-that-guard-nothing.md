# deploy-refuses-static-sites-that-guard-nothing: `deploy` refused four harmless folders

**Found by** an independent check of the fixes.

**Showed.** They had nginx's usual blocks for an error page or hidden files, a large `static.json`, or a browser's `api/client.js`.

**Cause.** [The wider search for guards](deploy-publishes-other-servers-guards.md).

**Fix.** Those no longer count.

**Test.** `TestADeployRefusesAFolderThatAnotherHostWouldProtect` in `internal/cli`.

**Cost.** None.
