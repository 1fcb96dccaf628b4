# thin-site-becomes-a-home-and-holds-publishes: publishers waited for a thin line that was a home

**Found by** an independent tester of venues.

**Showed.** Nine of 24 publishes took 2 s.

**Cause.** Homes were ranked by round trip alone.

**Fix.** [That cost](metered-site-carries-other-venues-reads.md) grows with each halving of a declared uplink below 100 Mbit/s.

**Test.** `TestABoxBehindAThinOrMeteredUplinkIsTheLastChoiceOfNATRelay` in `internal/transport/address`.

**Cost.** A splice may take a longer path.
