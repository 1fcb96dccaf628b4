# site-at-the-boxes-domain-learns-boxes: a site whose new host name was just above the boxes' names still lost its clients to another bucket

**Found by** an independent tester of the fix for [site-client-learns-boxes-early-in-a-cut](site-client-learns-boxes-early-in-a-cut.md), whose second form caused it.

**Showed.** With boxes at `X.harbor.example`, and `harbor.example` given to a bucket in a cut, ten clients of ten read another bucket's bytes after the heal.

**Cause.** So that clients could learn the boxes during an election, the domain above their names was taken to be no site's. Nothing stops it from being one.

**Fix.** That exception is gone. A client that is given no sure list keeps to its own URLs, and fails over by DNS, as the steering guide's first client does anyway.

**Test.** `TestTheBoxesOwnTheirNamesAndNoDomainAboveThem` in `internal/frontend/steer` fails without the fix. The case passes.

**Cost.** A client that starts at the boxes' domain with no leader in reach has only DNS to fail over by, for a minute.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. The changed test of `Owns` allows less than the old one. By reading, `Discover` now reports no error
when it has learned nothing from a stale list, so its caller can't tell that it should ask again. The client's test was turned round to expect that, and still asks that nothing is learned.
