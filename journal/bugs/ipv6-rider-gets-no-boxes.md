# ipv6-rider-gets-no-boxes: a rider was offered no box, or one that it could not reach

**Found by** an independent check.

**Showed.** `/-/boxes` left out a box whose public address was its second.

**Cause.** Only the box's one URL was considered.

**Fix.** The URL takes another of the box's addresses, of the rider's family if it can.

**Test.** `TestARiderIsGivenABoxAtAnAddressThatItCanReach`.

**Cost.** By HTTPS, a reachable address of the other family is kept, for its certificate's sake.
