# last-box-drops-a-stadiums-floating-addresses: one core can't hold 300 floating addresses

**Found by** an independent tester.

**Showed.** The last box of a site used its whole core. Dozens of leases had lapsed at any moment, and each lapse reset riders.

**Cause.** Each address is renewed four times a second, and each renewal lists all of the machine's addresses.

**Open.** No fix has been tried.

**Test.** None. It needs real interfaces, and its symptom is a speed.
