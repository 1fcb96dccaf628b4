# slash-in-a-parameter-reaches-a-private-origin-path: a stranger read a private file from a Tomcat origin

**Found by** an independent check of the fixes.

**Showed.** `/;a%2Fb/orders/1.txt` was fetched and published, with `orders/` writable.

**Cause.** The lenient reading ended a parameter at its escaped slash. A servlet doesn't.

**Fix.** Any segment after a parameter may be a part of it.

**Test.** `spelling_test.go` in `internal/object`.

**Cost.** None.
