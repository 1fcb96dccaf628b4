# get-gives-a-signed-link-to-a-redirects-host: the Go client passed a signed link on in Referer

**Found by** an independent tester of the clients.

**Showed.** A private path that redirects to another host gave that host the whole link.

**Cause.** net/http sets `Referer` to the last URL, query and all.

**Fix.** The client takes that header off every redirected read.

**Test.** `TestARedirectsTargetIsNotToldOfASignedLink`.

**Cost.** None.
