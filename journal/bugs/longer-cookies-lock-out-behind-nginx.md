# longer-cookies-lock-out-behind-nginx: 100 private names at once shut a browser out, where 135 had not

**Found by** an independent check of the fixes for [new-epoch-hides-a-lost-version](new-epoch-hides-a-lost-version.md) and [service-folder-goes-missing-in-a-cut](service-folder-goes-missing-in-a-cut.md), which caused it.

**Showed.** With one box behind a stock nginx and no fault, a page fetched 100 private names, or 150 public ones in a browser that was new or had been closed. nginx gave Chromium 400 from then on.

**Cause.** Nothing merged those answers' cookies, and each had grown: by the rest of its tenure's id, and by a private name's folders.

**Fix.** A small cookie is as short as it was before. The folders [are gone](private-folders-fill-the-cookie.md). The rest of the id is kept, in the cookie's name: that was the hash of the value, and now differs from it by those bits.
A browser that has been closed [has its cookies merged](reopened-browser-has-no-visit.md). The reference no longer says that it is enough to keep a client at one box.

What is left, from about 140 names that are not merged, is the older [browser-is-locked-out-behind-nginx](browser-is-locked-out-behind-nginx.md).

**Test.** `TestABurstOf135ThatIsNotMergedLeavesCookiesThatAProxyWillPass` in `internal/auth/session` fails without the fix. `TestSoTheyAreByASmallPartWhoseWholeHasBeenOverwritten` shows that no bit of the id is lost.
On real boxes Chromium was served after 100 private names, with 5,625 bytes of cookies where it had 8,662, and after 135. So it was after 135 on a first visit, and 400 once it had been closed.

**Cost.** A read hashes and spells out each small cookie that comes with it. Earlier builds take such a name as any other, and read the head of the id.

**Attack.** An independent check saw the first test fail without the fix, and found nothing wrong with the names. Eight jars, among them curl's, Go's, Python's and two that keep one cookie, made 25,000 reads at real boxes of this build,
3bf9247d and 903b918, through 33 killed leaders. None was refused, went backwards or had over 19 cookies. A cut-off box of each build then refused them newer names, and served unchanged ones.
A box took a cookie for another ledger's when a bit of the id in its name was changed. After all boxes were put back from a backup, this build and 3bf9247d refused a lost version in 27 tries of 27, though only a small cookie had seen it at first.
The case behind nginx was not run again.
