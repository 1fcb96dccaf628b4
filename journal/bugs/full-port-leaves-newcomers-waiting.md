# full-port-leaves-newcomers-waiting: a port whose riders took all its CPU neither served nor refused a newcomer

**Found by** the work on [crowd-shuts-newcomers-out](crowd-shuts-newcomers-out.md), which left it as a limit.

**Showed.** Such a port begins 16 connections in a round. Of 800 newcomers, the last was heard after 74,000 answers to the others. Beyond a line of 80, the kernel dropped their packets, so a client could only time out.

**Cause.** The port refused nobody, since a refusal costs as much as a small answer.

**Fix.** A read or a handshake that has waited 2 s at a full port is refused unparsed: with a ready-made 503, or a TLS alert. The line has 2,048 places, which bounds that to about 1,000 a second. A write in plain HTTP may outlive its client, so it keeps its place, as does a read that has asked to wait. Only the kernel can drop a greater flood for nothing.

**Test.** `TestAFullPortServesOrRefusesEachNewcomerAndKeepsNoneWaiting` in `internal/httpd/server`.

**Cost.** A few hundredths of a core at a full port, by arithmetic. Its goodput in a flood of small hits was not measured again.
