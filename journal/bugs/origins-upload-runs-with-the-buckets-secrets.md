# origins-upload-runs-with-the-buckets-secrets: a visitor's upload ran as a service

**Found by** an independent tester of services and private content.

**Showed.** A `.wasm` that came from the origin read a secret and overwrote a private name.

**Cause.** Only modules that a service had written were refused.

**Fix.** No module from an origin is run, in any bucket: even without powers it would see its callers' cookies.

**Test.** `TestPrivacy` in `lab/e2e/services`.

**Cost.** A service that lived at an origin must be published.
