# deploy-publishes-an-asp-page-that-begins-with-html: `deploy` published an ASP page's source

**Found by** an independent check of the fixes.

**Showed.** Its code came after some HTML.

**Cause.** Only the file's start was searched.

**Fix.** All of it is.

**Test.** `TestADeployRefusesAFolderThatAnotherHostWouldProtect` in `internal/cli`.

**Cost.** None.
