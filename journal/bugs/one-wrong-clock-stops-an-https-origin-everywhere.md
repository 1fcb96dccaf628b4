# one-wrong-clock-stops-an-https-origin-everywhere: outside certificates were tested by the box's own clock

**Found by** an independent tester of wrong clocks.

**Showed.** With one trusted box a week slow, every first read of a bucket got 502 at every box.

**Cause.** TLS to an origin had no `Time`. Nor had a service's fetches, or ACME's.

**Fix.** All three go by the voters' date.

**Test.** `TestAnOriginsCertificateIsTestedByTheVotersDate` and `TestAnUpstreamsCertificateIsTestedByTheVotersDate`. ACME's has none.

**Cost.** None.
