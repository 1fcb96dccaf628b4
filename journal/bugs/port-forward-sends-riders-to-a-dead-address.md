# port-forward-sends-riders-to-a-dead-address: a port forward sent riders to the router

**Found by** an independent tester of venues.

**Showed.** DNS and `/-/boxes` gave out an address where nothing answered.

**Cause.** The advertised host was taken to serve riders too.

**Fix.** A box gives out its own address, unless it has fetched `/-/boxes` through the advertised one, as it can behind a cloud's NAT.

**Test.** `TestRidersAreNotSentToARouterThatForwardsOnlyThePeerPort` in `internal/box`.

**Cost.** One request in 10 s. A router that forwards riders, but not from inside, needs `--public-ip`.
