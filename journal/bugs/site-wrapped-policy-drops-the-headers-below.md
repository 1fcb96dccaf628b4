# site-wrapped-policy-drops-the-headers-below: a wrapped line took the headers below it

**Found by** an independent tester who tried public bug reports.

**Showed.** The deploy succeeded, and the pages had no `X-Frame-Options`.

**Cause.** A source's URL, on a line of its own, was read as a new path.

**Fix.** A path is refused if it is indented under a header, or is a URL directly under a policy. Stored releases are read as before.

**Test.** `TestAWrappedValueIsNotTakenForAPath` in `internal/frontend/web/rules`.

**Cost.** None.
