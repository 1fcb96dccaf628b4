# deploy-refuses-an-iis-error-page: `deploy` refused a harmless `web.config`

**Found by** an independent check of the fixes.

**Showed.** It only named the page for a 403.

**Cause.** [The wider search](deploy-publishes-a-denied-folder.md) took any such status for a refusal.

**Fix.** An element that names an error page is passed over.

**Test.** `TestADeployRefusesAFolderThatAnotherHostWouldProtect` in `internal/cli`.

**Cost.** None.
