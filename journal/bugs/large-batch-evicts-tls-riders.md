# large-batch-evicts-tls-riders: under TLS a starved box began more newcomers than it had room for, and evicted honest riders

**Found by** an independent check, at `48803aac`. The fix for [crowd-shuts-newcomers-out](crowd-shuts-newcomers-out.md), `a60f21c2`, caused it.

**Showed.** A box with TLS had a quarter of a core. 500 riders asked again and again on kept connections, and 3,000 made a new one for each read. In 18 s, 3,978 to 5,832 connections
were broken off, publishers' among them, where the build before broke none.

**Cause.** A batch of up to 1,024 newcomers was reckoned at 12 KB each, for one round of the scheduler. A TLS newcomer holds 36 KB and more for many rounds, so the batches piled up.
Each evicted rider came back with another handshake.

**Fix.** That change is undone for TLS, where a batch is 16 again. Plain HTTP keeps it, and evicted nobody under the same load. Two bounds that would have kept it for TLS were tried:

| a batch under TLS | evictions | reads served |
| --- | --- | --- |
| up to 1,024 | 4,870 | 12,000 |
| one for each 256 KB that the port has free | 1,863 and 2,087 | 18,000 and 20,000 |
| the same, counting only half of the port | 0 and 0 | 42,000 and 45,000 |
| 16 | 0, 0 and 0 | 42,000, 41,000 and 46,000 |

The third was not kept, because newcomers fared no better than with 16.

**Test.** `TestBatchesOfHandshakesLeaveTheRidersTheirRoom` in `internal/httpd/server` fails without the fix. It puts the batches to a real limiter, but makes no handshakes: the table is from real boxes.

**Cost.** The older bug is open again under TLS. Newcomers waited about 5 s in two of the three runs, and in the third 4,050 of 6,504 gave up after 8 s. With 1,000 riders, 4,557 of 6,229 did.
That is the lesser harm: with 1,000 riders and large batches, 5,290 of 7,358 failed too, and the kept connections had 3,905 reads and 1,796 breaks, against 45,450 and none.

**Attack.** An independent check reran the case once each with 500 and 1,000 riders under TLS, and with 500 in plain HTTP. Nobody was evicted. The test fails with the fix undone.
The cost is as stated, and falls on publishers too: with 1,000 riders under TLS, all 6 publishes on new connections gave up after 8 s.
