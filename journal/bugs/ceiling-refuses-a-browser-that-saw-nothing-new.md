# ceiling-refuses-a-browser-that-saw-nothing-new: a box refused every name to a browser, though it had all that the browser saw

**Found by** an independent check of the second fix for [browser-drops-cookies](browser-drops-cookies.md), which caused it.

**Showed.** Chromium read only names that were published before a site was cut off, while another bucket was published to. The cut-off box then refused it every name, and after a forced recovery went on doing so until its cookies were cleared.
It took a first burst of 130, or 70 beside 60 cookies of the site's own, or 190 at another host name of the domain, or 14 names, one at a time, at each of eleven host names.

**Cause.** A jar that might have lost parts was held to a round position for every name. That could be past the cut, and so be given up by the recovery.

**Fix.** That fix was undone. A closer position made this rarer, but [could not end it](browser-drops-cookies.md).

**Test.** `TestABrowserIsNotHeldBackOnNamesThatItHasNeverRead` in `internal/auth/session`, which fails with that fix. On real boxes Chromium is served in all four ways, after the recovery too.

**Cost.** The wrong answer of [browser-drops-cookies](browser-drops-cookies.md) is back, as it was.
