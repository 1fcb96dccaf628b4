# redirect-takes-a-writable-prefixs-link-to-another-host: a redirect passed a link on

**Found by** an independent tester of services and private content.

**Showed.** `Location` had the whole signature.

**Cause.** The query was left out only if the path's own name was private.

**Fix.** `sig` never goes to a named host.

**Test.** `TestPrivacy` in `lab/e2e/services`.

**Cost.** None.
