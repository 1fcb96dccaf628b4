# cut-other-variant: a cut-off box that had an object whole, in gzip, refused it

**Found by** the independent reviews of `903b918`.

**Showed.** With 20 timetables in gzip, a cut-off box refused some to a browser that prefers brotli, and most to a client that takes
neither.

**Cause.** A read tried only its client's best variant, and the plain bytes.

**Fix.** The other variants are among [its choices](partial-instead-of-refusal.md). One that the client can't take is decoded, all of it,
and checked against the version's own hash before any is sent. That serves ranges and S3 too.

**Test.** `TestACutOffSiteWithAnyOneVariantServesEveryClient` in `internal/read/delivery`, which fails without the fix, and
`TestAVariantThatDecodesToOtherBytesIsNeverSentAsThePlainOnes`. The case prints "served".

**Cost.** Such a read decodes the whole object, even for a range. A box decodes two at a time, and keeps at most 64 MiB for their clients.
Beyond that it refuses, as it did before.

**Attack.** An independent tester's [reads at a cut-off site](partial-instead-of-refusal.md) covered plain reads and ranges of names that it had only
in gzip or brotli, and found nothing.
