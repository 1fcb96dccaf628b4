# first-box-goes-back-to-its-dead-address: after a restart, the first box went back to the address that `init` was given

**Found by** an independent tester of venues.

**Showed.** Nobody could dial it.

**Cause.** Only a run's own memory told an address that the host had lost from a port forward.

**Fix.** The box records, among its credentials, that the address was its own. It must have started there once on this build.

**Test.** `TestTheAddressGivenToInitIsLeftForGoodOnlyIfItWasTheHostsOwn` in `internal/box`.

**Cost.** None.
