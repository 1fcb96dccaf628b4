# thin-link-never-catches-up-from-a-box-that-was-late: a pull was given up while its bytes were arriving

**Found by** an independent tester of the ledger.

**Showed.** At 150 kbit/s a venue asked for one run of 256 KB again and again, and never moved.

**Cause.** A pull had 5 s, and a stored run can't be sent in part.

**Fix.** At a box with no lease, the 5 s count from the last bytes, for up to two minutes. A box with a lease keeps the short limit, so a stolen parent can't hold a healthy box by a trickle.

**Test.** `TestAPullAtABoxWithNoLeaseLastsWhileItsBytesKeepComing`.

**Cost.** A stolen box can hold one pull of a box that has no lease for two minutes. It could already dole out a backlog at one run in 5 s.
