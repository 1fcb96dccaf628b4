# elections-in-a-cut-lock-a-cookie-out: after many elections, a cut-off box refuses a client with cookies every name that it has read

**Found by** `TestSoakWithALiveStream` in `lab/faults`, with `-seed 126347`.

**Showed.** A cut of 95 s had four elections. Two reads of unchanged names then got 503, though the client had seen only 25 newer names.

**Cause.** A cookie names the tenures of its positions, so that a box of another ledger can't take them for its own. It kept the latest four. A box that has reached none of them can check nothing, and refuses.

**Fix.** In part. A cookie keeps up to 16, in the room that 64 names leave. For a client with that many names, that is about 16 below position 4,096, 9 below 262,144, and still 4 above.

**Open.** Any bounded cookie drops some. Trusting the unchecked positions would let a client go backwards between two ledgers.

**Test.** `TestABoxThatHasMissedADozenElectionsServesACookieTheNamesThatHaveNotChanged` in `internal/auth/session` fails without the fix.
`TestABoxThatHasMissedSixteenElectionsServesACookieTheNamesThatHaveNotChanged` is expected to fail.

**Cost.** The main cookie of a client that has seen many tenures grows by up to 400 bytes, within its limit of 900. Each read checks up to 12 more tenures, in memory.
