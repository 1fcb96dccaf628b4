# deploy-publishes-what-an-unknown-guard-covers: `deploy` passed any guard whose form it didn't know

**Found by** an independent check of the fixes.

**Showed.** It exited 0 with nginx's `return 404`, Caddy's `hide` or an app made by `flask.Flask`, and what they covered was public.

**Cause.** It searched for known guards.

**Fix.** Another server's file passes only if all of it is understood to be harmless. Its redirects and its root are tested against the release's files.

**Open.** Such files are still known by their names, and a server's JavaScript is told from a page's by signs. Under any other name, a guard has the same bytes as an example for download.

**Test.** `TestADeployStopsAtWhateverOfAnotherServersItDoesNotKnowToBeHarmless` and `TestADeployTakesOtherServersUsualSettingsForAStaticSite` in `internal/cli`. `TestADeployStopsAtAGuardWhateverItsFileIsCalled` is expected to fail.

**Cost.** An unusual but harmless setting stops a deploy, until its file is taken out or named with `--harmless`.
