# partial-heal-is-slow: after a partial heal, the time to find a trusted box grew with the network

**Found by** the independent reviews of `903b918`.

**Showed.** 100 sites lost all their links, and 30 got back one to the publisher's box. Up to 13 of them served the old version, marked
stale, for over 10 s.

**Cause.** One probe a tick went round all silent sites. A site that was awaited had sixteen turns to the others' one, but that is still a
share of a lap which grows with the network, and held reads dilute it.

**Fix.** The trusted boxes beyond a cut that something awaits, as a lost box does, have a second probe each tick to themselves, in turn.
It goes to the box, and not to any box of its site.

**Test.** `TestATrustedBoxThatComesBackAloneIsFoundInSecondsHoweverManySitesAreSilent` in `internal/transport/mesh`, among 500 silent sites,
which fails without the fix. The case passes.

**Cost.** Up to two more dials a second at a box that is lost behind a cut. A trusted box that comes back takes them all at once, as after
any heal.

**Attack.** An independent check read the fix and reran the case, and found nothing.
