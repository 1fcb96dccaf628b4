# s3-cached-picture-is-kept-from-scripts: a page could not fetch a picture from the S3 port once it had shown it

**Found by** an independent tester of stock tools. It is a sibling of [js-client-cors](js-client-cors.md).

**Showed.** In a bucket with no CORS rules, Chromium showed a picture that had a `max-age`, and then blocked a script's `fetch` of it.

**Cause.** The first request had no `Origin`, so its answer allowed none, and the browser kept that.

**Fix.** A public object's answer allows any origin whoever asks, unless the bucket has rules. As at the HTTP port, a later rule does not take back a version that a browser has kept.

**Test.** `TestAPublicObjectInABrowsersCacheIsOpenToAnyPageUnlessTheBucketHasRules` in `internal/frontend/s3` fails without the fix. The case passes.

**Cost.** Two more headers on such answers.

**Attack.** An independent check had Chromium load pictures from a real box's S3 port, and then fetch them. That worked in a bucket with no rules, and by a link in a private one. It was blocked where the rule names another origin.
