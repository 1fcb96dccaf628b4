# origin-redirect-unmarked: an origin's redirect carried no stale mark

**Found by** a developer, by reading. It was then shown in a test.

**Showed.** A box that would have marked a name's deletion stale gave the origin's redirect in its place, with no mark. The Go
client also dropped the mark of any redirect that it followed, such as a site's.

**Cause.** The redirect took the deletion's version, and nothing else. The client looked only at the last answer.

**Fix.** The redirect takes the mark too. In Go, a read is stale if any redirect on its way was. A browser shows a script no
redirect's headers, so the JavaScript client can't do the same.

**Test.** `TestARedirectInPlaceOfAStaleDeletionIsStale` in `internal/read/origin`, `TestAnOriginsRedirectBearsItsStaleMark` in
`internal/frontend/web` and `TestAReadIsStaleIfARedirectOnItsWayWas` in `client`. Each fails without the fix.

**Cost.** None.

**Attack.** An independent tester read the change and found nothing. The tests of the origin's reader and of the Go client fail without the fix. No real boxes
were tried.
