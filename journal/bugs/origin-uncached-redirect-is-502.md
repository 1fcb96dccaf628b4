# origin-uncached-redirect-is-502: a `no-store` or `private` redirect became 502

**Found by** an independent check.

**Showed.** A feed's permanent link could not be followed.

**Cause.** Such a `Location` may hold a session's ID, and readers' questions are merged.

**Fix.** The answer goes to one of those who asked, and the others ask again unmerged. One that sets a cookie is still 502.

**Test.** `TestOnlyWhatAnOriginMeantForEveryoneIsShared`.

**Cost.** Each such read reaches the origin. Past 50 a second, readers get 503.
