# http3-reads-are-aged-by-two-clocks: a box whose process was an hour ahead of its kernel shed large HTTP/3 reads

**Found by** `TestSoakOverHTTP3` in `lab/faults`.

**Showed.** For 1.6 s, an idle box refused 27 reads of several chunks: "this box has more to do than it can". Its clock had been ahead for about ten seconds.

**Cause.** By reading: a datagram's age was the process's wall clock less the kernel's stamp. The fault check skews only the former, so every read seemed to have lain in its socket since the box started.
On a real machine the two are one clock, so no user would have met this.

**Fix.** Both readings are the kernel's.

**Test.** Only that soak, since no other test can skew a clock under HTTP/3.

**Cost.** One more system call for each HTTP/3 read that comes to the gate.
