# site-client-learns-boxes-in-a-cut: a client at a site's new host name failed over to URLs where its paths were another bucket's

**Found by** an independent tester of the clients and connectors. It is what [clients-at-a-host-name](clients-at-a-host-name.md) had missed.

**Showed.** A bucket was given a host name during a cut, and ten clients started at that name behind the cut. After the heal their box stalled for 2 s, and all ten were given another bucket's bytes, unmarked.

**Cause.** A client takes a list of boxes with no `Tidewater-Bucket` to mean that it is not at a site. A box that is behind gave such a list without knowing that.

**Fix.** A box that [can't make sure](site-client-learns-boxes-early-in-a-cut.md) marks the list stale, unless it was asked by an address or by a listed box's own name. Neither client learns from such a list, and both keep the boxes that they had.

**Test.** `TestAListOfBoxesIsStaleWhereTheBoxMayNotKnowThatItsHostNameIsASites` in `internal/frontend/web`, `TestNoBoxesAreLearnedFromOneThatMayNotKnowThatItIsAtASitesHostName` in `client`,
and its twin in JavaScript. Each fails without the fix. The case passes.

**Cost.** A client that starts in a cut, at a name that boxes share, fails over only by DNS until a minute after the heal. Both the box and the client must be new enough.

**Attack.** Its tests fail with the fix undone. On real boxes, an independent check started the clients as soon as the cut began, while the box still took itself to be in touch. All
ten were again given another bucket's bytes, over 10 s after the heal (`site-client-learns-boxes-early-in-a-cut`).
