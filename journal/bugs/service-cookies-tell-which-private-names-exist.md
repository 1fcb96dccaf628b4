# service-cookies-tell-which-private-names-exist: the box's cookies told who has an account

**Found by** an independent tester of services and private content.

**Showed.** One more cookie was set if a name that the service looked at existed.

**Cause.** Each name was noted with its version.

**Fix.** One note stands for all the names that the caller may not read, at their bucket's last change. Refusals name none of them, and a made-up cookie of lost versions gets one answer whatever exists.

**Test.** `TestPrivacy` in `lab/e2e/services`.

**Cost.** A cut-off box that lacks any change of the bucket refuses such a caller its private names. The number still shows that the bucket has changed.
