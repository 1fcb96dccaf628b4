# deploy-publishes-other-servers-guards: `deploy` published folders that nginx, Caddy or Cloud Foundry would guard

**Found by** an independent check of the fixes for `deploy`.

**Showed.** It exited 0 with `Staticfile.auth`, `api/*.py` and a `module.exports` handler public, and refused a harmless `web.config`.

**Cause.** It did not know those forms.

**Fix.** It knows password files, servers' settings at the folder's top, and more handlers. No program can know every form: an unknown guard is the same bytes as a file for download. The reference says so.

**Test.** `TestADeployRefusesAFolderThatAnotherHostWouldProtect` in `internal/cli`.

**Cost.** None.
