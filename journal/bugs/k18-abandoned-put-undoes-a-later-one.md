# k18-abandoned-put-undoes-a-later-one: a cut hid a client's leaving, and its put undid a later one

**Found by** an independent tester of the promises.

**Showed.** A put was given up during a cut of about a second, and sent again to another box. At the heal the first replaced the second.

**Cause.** An open connection was taken for a client that waits, so the fence rose past the later version.

**Fix.** A box notes its outages (`api/contact`), and asks for signs of life while it has requests in hand. A request that an outage has held up keeps the fence from before it. Never raising a fence would be exact, but rivals with no fault would then get 503.

**Test.** `TestNoRequestWhoseClientsLeavingIsHiddenByACutUndoesALaterChange` in `lab/e2e/gate`, and those in `internal/api/contact`.

**Cost.** A client that does wait through a cut, a pause or an election gets 503 if another change came first. Up to ten confirmations a second while a write is open. A leaving that is hidden from a box which stays in touch still can't be seen.
