# link-climbs-out-of-its-prefix-at-a-windows-origin: a link read another folder

**Found by** an independent tester of services and private content.

**Showed.** `trailers/..%5Cfinal/match.mp4` gave the paid file.

**Cause.** Only `..;` was defused.

**Fix.** An origin is asked for no key that `object.MayClimb`, the test that `/fetch` uses, and what was fetched under one is 404.

**Test.** `TestPrivacy` in `lab/e2e/services`.

**Cost.** Such keys must be published.
