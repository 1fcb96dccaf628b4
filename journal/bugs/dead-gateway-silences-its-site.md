# dead-gateway-silences-its-site: just after a site's gateway dies, a box may take the whole site for out of reach

**Found by** repeated runs of the unit tests.

**Showed.** `TestReadsGoRoundABrokenRelay` failed about one run in 250 where the far gateway is dead. A tenth of a second after the death, a call to that gateway's site-mate failed at once.

**Cause.** Traced in two runs of 1,200. A relayed probe was on its way to the gateway when that died. The relay said that there was no way to the site, which counted
against the probe's addressee. The asker then probed the dead box, and two of a site's boxes that fail make the site silent. One death had been counted twice.

**Fix.** A relay whose way fails at once tries another, which ends in a dial of the addressee. A way that times out, as in a cut, is not followed by another.

**Test.** `TestACallThatTheFarGatewayTakesDownWithItGoesByAnotherWay` in `internal/transport/mesh`. `TestReadsGoRoundABrokenRelay` no longer skips.

**Cost.** A relayed call may be handled twice, as any relay could already have it. Where a cut refuses connections, and doesn't drop them, a relay may dial two of a site's boxes where it dialled one.

**Attack.** An independent tester found nothing by reading, and killed no real gateway. The new test fails if a relay tries only one way, and the old one passed 100 runs with the far gateway dead.
