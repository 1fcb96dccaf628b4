# cache-keeps-an-ended-cors-grant: a page went on reading an object after the bucket's CORS rules had shut it out

**Found by** reading.

**Showed.** Chromium fetched an object from another origin, at a box's HTTP and S3 addresses. The bucket was then given a rule that left that origin out. The browser asked again each time, and the page could still read both.

**Cause.** The answer was a 304 with no `Access-Control-Allow-Origin`. A cache keeps whatever headers a 304 leaves out.

**Fix.** A 304 or a 206 that no rule allows has `Access-Control-Allow-Origin: none`, which is no page's origin.

**Test.** `TestAnAnswerThatRenewsACachesCopyOverwritesAGrantThatHasEnded` in `internal/frontend/web` and in `internal/frontend/s3`, which fail without the fix. Chromium was then shut out, let in and shut out again as the rules changed.

**Cost.** That header. A copy with a lifetime keeps its grant until that ends, since no box is asked.

**Attack.** An independent check saw both tests fail without the fix. On real boxes Chromium read by `GET`, `HEAD` and ranges, with and without cookies, at both addresses, under nine settings of the rules in turn.
It was let in and shut out just as they said, where the build before let it go on reading.
