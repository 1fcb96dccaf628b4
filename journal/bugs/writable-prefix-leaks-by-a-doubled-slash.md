# writable-prefix-leaks-by-a-doubled-slash: another spelling got round a prefix's privacy

**Found by** an independent tester of services and private content.

**Showed.** `//riders/ada` gave a stranger the name's version, and the origin's files there. A folder's clean URL, and a rewrite out of a link's prefix, also told which names exist.

**Cause.** Privacy went by the spelling, and the answer by other names.

**Fix.** With an origin, a name is private if a lenient server may take it for a private one. A site's resolver can't see a name that its client may not read.

**Test.** `TestPrivacy` in `lab/e2e/services`.

**Cost.** In such a bucket, `Riders/x` is as private as `riders/x`.
