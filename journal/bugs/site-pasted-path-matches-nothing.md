# site-pasted-path-matches-nothing: a pasted rule was deployed, and matched nothing

**Found by** an independent check.

**Showed.** `/*` with a zero-width space after it left a site without its security headers.

**Cause.** The character became part of the path.

**Fix.** `checkPasted` refuses invisible characters and lookalikes in paths, targets and values.

**Test.** `TestARuleWithAPastedCharacterFailsItsDeploy`.

**Cost.** A path that has such a character must escape it, and a release that has one can't be rolled back to.
