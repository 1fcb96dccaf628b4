# js-forgets-an-origins-redirect: the JavaScript client got an old object back after its origin had redirected the name

**Found by** an independent check of origins.

**Showed.** The client read version 30, and then followed the redirect that had replaced it, at 34. Its box died, and one that was cut off gave it 30 again.

**Cause.** It took the stale mark and the location from a redirect, and not the deletion's number. Nor did it tell a box that redirects what it had seen.

**Fix.** As the Go client does, it remembers each redirect's number under that step's name, and sends each step what it has seen of that.

**Test.** "a redirect that stands for a deletion is remembered as that" in `client/js`, which fails without the fix. On real boxes it is now refused at the one that is cut off.

**Cost.** From another origin, a preflight for each step of a redirected read whose name has been seen.

**Attack.** Its test fails with the fix undone. An independent check ran the case again on real boxes, and it passed. In Chromium, from another origin, the fix made every second and
later read of a redirected path fail, if the bucket's CORS rule allowed no headers (`js-second-redirected-read-needs-cors`).
