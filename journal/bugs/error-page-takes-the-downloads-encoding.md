# error-page-takes-the-downloads-encoding: a plain error page is labelled by a rule for `/*`

**Found by** an independent check of the fixes.

**Showed.** With `Content-Encoding: gzip` for `/*`, a plain `404.html` could not be read.

**Cause.** [It now has its own file's headers](error-page-loses-its-own-headers.md), and that rule covers the file.

**Not changed.** The page is labelled so at its own path too. The changelog has the step.

**Test.** None.

**Cost.** None.
