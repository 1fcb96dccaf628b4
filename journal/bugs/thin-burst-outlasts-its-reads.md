# thin-burst-outlasts-its-reads: a burst that needed 19 s of a thin uplink had reads refused after 30 s

**Found by** an independent check. The attack on [burst-on-real-tcp-gets-old](burst-on-real-tcp-gets-old.md) had seen it once.

**Showed.** Three boxes behind 0.5 Mbit/s each read twelve new versions of 100 KB. In 5 of 14 runs some reads got 503, and the link carried 1.7 times their bytes. None got an old version.

**Cause.** Traced on real boxes. A holder's ping waited behind its own chunks, so after about 5 s it dialled again. The chunks went on arriving over the old connection, but the reader's box
looked for unfinished messages only on the current one. So the holder seemed to have stopped, and 5 s later its chunks were asked of another: 8 to 23 requests were given up in each of three runs.

**Fix.** `Mesh.Arriving` looks at all of a box's connections, of which there are a few at most.

**Test.** `TestBytesAreSeenToArriveOnAConnectionThatHasBeenReplaced` in `internal/transport/mesh` fails without the fix. On real boxes no read was refused in ten runs, and no request was given up in the four that were traced.

**Cost.** None known, and no message changes. The link still carries 1.2 to 1.6 times the bytes, mostly because each box may ask twice for four chunks before a queue can show. The slowest reads took 23 to 29 s, so a burst that is a little larger is still refused in part.

**Attack.** An independent check saw the test fail without the fix. On real boxes behind 0.5 Mbit/s it paused, killed or restarted a far box 7 or 8 s into a burst, in 11 rounds. No read was refused or old, and the slowest took 22.8 s, against 21.6 s on `3bf9247d`.
In only some rounds was that box still sending. A lying box was judged only by reading: it could already trickle on its current connection, and the same 30 s bounds both.
