# cold-start-collapses: boxes that started together on too few cores never settled

**Found by** [a run of 150 boxes](../150-boxes-behind-nat.md).

**Showed.** With 72 boxes on three cores, packet links and half of the sites behind NAT, the voters stood for election 13 times, and the first write got 503 after 75 s.
Of the first voter's 565 dials, 332 failed, and 18% of its segments were sent again.

**Cause.** Each box began 32 dials at once. The links then lost packets, and any frame that met a loss, even a ping, had four lanes dialled. Dials that were only slow were given up after 1.4 s, and begun again.

**Fix.** These were measured only together.
- Lanes are opened only for a backlog of 2 KB.
- First dials and lanes share a window, which begins at 4 and follows how long handshakes take. Redials and the survey keep within it too.
- While handshakes are slow, or the box is late, each step of a dial has up to three times as long.

Five such starts then all settled, in 16 to 44 s. In the first, 2 of that voter's 60 dials failed, and 1% of its segments were sent again.
Heavy publishing on those cores [can still stall](late-links-are-kept-full.md). The 150 boxes were not run again.

**Test.** The first three in `internal/transport/mesh/coldstart_test.go`.

**Cost.** A calm start takes three more rounds of dials. One that is slow may be ready after 20 s with connections still cold. For some seconds after a slow handshake, a dial of a dead box takes up to 4.2 s to fail.
On a lossy link, a pair of boxes that send only small messages get no lanes.
