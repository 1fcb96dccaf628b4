# origin-age-is-dropped-at-the-s3-port: what had 10 s left was given 600

**Found by** an independent check.

**Showed.** A browser could keep an origin's answer for its whole `max-age` again.

**Cause.** Only the HTTP port sent `Age`.

**Fix.** The S3 port sends it, with 200, 206 and 304.

**Test.** `TestEveryKindOfAnswerHasItsAge`.

**Cost.** None.
