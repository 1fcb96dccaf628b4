# fallback-replaces-its-routes-frame-guard: a route gets its fallback's policy in place of that of `/*`

**Found by** an independent tester of the clients and connectors.

**Showed.** `/index.html` replaced the policy, and so did `/account`.

**Cause.** A file has the same headers by whichever path it is reached.

**Not changed.** The policy that a page is given is the one that its scripts need. To enforce both would break an app whose shell relaxes a strict default. A rule for the route itself overrules the file's, and the changelog has that step.

**Test.** None.

**Cost.** None.
