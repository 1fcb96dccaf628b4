# behind-box-gives-an-old-redirect: a box that knew that a site had changed gave the old release's redirect

**Found by** an independent tester of the fixes for boxes that are catching up. It was there before those.

**Showed.** 12 s after a heal, a box refused the site's files, and gave a client with no cookie the old redirect, marked stale.

**Cause.** A redirect asks the reader only so as to wait for the ledger, and passed over its refusal, since a box that is cut off must still redirect.

**Fix.** The refusal of a box that has been told of a change is an error of its own, and a redirect passes that one on.

**Test.** `TestABoxThatHasBeenToldOfAChangeGivesNoOldRedirect` in `internal/frontend/web`, which fails without the fix. The case passes.

**Cost.** Such a redirect gets 503 until the box has caught up.

**Attack.** Its test fails with the fix undone. An independent check only read the change, and found nothing.
