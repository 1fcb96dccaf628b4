# deploy-publishes-what-an-unknown-guard-covers: `deploy` passed any guard whose form it didn't know

**Found by** an independent check of the fixes.

**Showed.** It exited 0 with nginx's `return 404`, Caddy's `hide` or an app made by `flask.Flask`, and what they covered was public.

**Cause.** It searched for known guards.

**First fix.** Another server's file passed only if all of it was understood to be harmless. That took 760 lines of parsers, and they leaked again:
an ignore list's `#!include:` was taken for a comment, and an indented `!` for an exception (`deploy-publishes-what-an-included-ignore-list-covers`).

**Fix.** Settings are refused by name, and never read.

**[A limit](../refuting-the-limits.md).** Such files are still known by their names, and a server's JavaScript is told from a page's by signs. Under any other name, a guard has the same bytes as an example for download.

**Test.** `TestADeployStopsAtAnotherServersSettingsOrCodeUnlessItIsCalledHarmless` and `TestADeployTakesAPagesOwnScriptsWhereAServersCouldLie` in `internal/cli`. `TestADeployTakesSettingsUnderAnUnknownNameForADownload` shows the limit.

**Cost.** A harmless setting stops a deploy, until its file is taken out or named with `--harmless`.
