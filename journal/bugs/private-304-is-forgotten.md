# private-304-is-forgotten: an object that its origin had made private was still served, if the origin then failed

**Found by** an independent check of the fix for [origin-304-keeps-the-old-headers](origin-304-keeps-the-old-headers.md), which caused it.

**Showed.** A 304 said `private`, and the request for the bytes that followed failed. Boxes went on serving the object, marked stale.

**Cause.** The 304 was put aside because a header had changed, before anything looked at what it said.

**Fix.** A 304 that ends the sharing is acted on at once.

**Test.** `TestA304ThatEndsAnObjectsSharingIsActedOnAtOnce` in `internal/read/origin` fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent check had an origin end the sharing by five kinds of 304, some with another `ETag` or type, and then fail. Three real boxes refused each object throughout, and served it again once it was public. It found nothing.
