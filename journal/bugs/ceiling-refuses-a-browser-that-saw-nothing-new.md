# ceiling-refuses-a-browser-that-saw-nothing-new: a box refused every name to a browser, though it had all that the browser saw

**Found by** an independent check of the second fix for [browser-drops-cookies](browser-drops-cookies.md), which caused it.

**Showed.** Chromium read only names that were published before a site was cut off, while another bucket was published to. The cut-off box then refused it every name, and after a forced recovery went on doing so until its cookies were cleared.
It took a first burst of 130, or 70 beside 60 cookies of the site's own, or 190 at another host name of the domain, or 14 names, one at a time, at each of eleven host names.

**Cause.** A jar that might have lost parts was held to a round position for every name. That could be past the cut, and so be given up by the recovery.

**A limit.** That fix was undone, and the wrong answer came back. Now [a request with 140 cookies is held to the leader's position](../bounded-cookie.md), and no smaller one is. A jar that has dropped cookies is the jar of a browser that never had them, so no box can tell the two apart.

**Test.** `TestAClientIsNotHeldBackOnNamesThatItHasNeverRead` in `internal/auth/session`, below 140 cookies.
