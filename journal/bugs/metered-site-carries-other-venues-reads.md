# metered-site-carries-other-venues-reads: a metered site with a trusted box carried other venues' reads

**Found by** an independent tester of venues.

**Showed.** Its line carried 58 MB while none of its riders read.

**Cause.** A trusted box may always be a home, and nothing ranked it last.

**Fix.** Homes, spares and splices all go by one cost, which is highest for a metered uplink.

**Test.** `TestABoxBehindAThinOrMeteredUplinkIsTheLastChoiceOfNATRelay` in `internal/transport/address`.

**Cost.** A splice may take a longer path.
