# sites-cookie-is-taken-for-a-note: a service never saw a cookie named like `tw2025_session`

**Found by** a reading of how services are given cookies.

**Cause.** Any long name that began with `tw` and four hexadecimal digits counted as a box's.

**Fix.** It must also have a note's three check digits.

**Test.** `TestOurCookiesAreToldFromASitesOwn` in `internal/auth/session`.
