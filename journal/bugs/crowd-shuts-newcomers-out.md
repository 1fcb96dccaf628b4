# crowd-shuts-newcomers-out: a starved box kept refusing the same riders, while the rest could not even connect

**Found by** the fault check, at `ef19d329`, on a busy machine. The code was the same at `bfbcca63`.

**Showed.** In `TestRefusingDoesNotKeepABoxFromTheLedger`, 5,000 riders ask one starved box again and again. Five probes on new connections timed out while dialling.
Three traced runs passed, but riders gave up 5,296 to 15,496 times after 8 s without a word. In one, the same 4,000 were never heard, and the kernel's queue for the port overflowed.

**Cause.** The port began 16 new connections in each round of the scheduler, and every older connection had a request in each. With 1,000 of those a round took 0.4 s, so 40 newcomers a second
were begun. The others gave up and dialled again, 500 a second, until their dead connections had filled the port's queue and then the kernel's.

**Fix.** In part. After each round a port without TLS begins one newcomer for each request that the older connections had in it, from 16 to 1,024.

With only that, all 5,000 got in, and the test failed: two probes were evicted. Two more things were mended, both found by reading the code. A connection that the box had yet to read was excused for only 2 s, and now is until it has been read.
And a [rationed](../after-an-overload.md#refusals-can-take-the-whole-cpu) request gave up its place before it had the gate's lock, so the whole queue could move on to that lock, and take memory there.

**Under TLS** the larger batches [evicted honest riders](large-batch-evicts-tls-riders.md), which was worse, so for a time a batch was 16 there.
Two bounds by the port's free memory were tried: one still evicted, and the other did no better than 16.

A bound on the handshakes in progress was tried too: batches as in plain HTTP, while fewer than 256 handshakes were open and the port was under three quarters full.
It passes the test below, and does nothing for a real box. One on a quarter of a core had 1,000 riders and 3,000 who dial for each read, for 18 s, four times each way:

| a batch under TLS | newcomers served | gave up | evictions |
| --- | --- | --- | --- |
| 16 | 9,350, 9,569, 6,211 and 6,830 | 0, 0, 1,045 and 286 | 0, 0, 0 and 0 |
| up to 256 handshakes | 7,251, 1,549, 7,659 and 7,169 | 218, 3,423, 0 and 113 | 0, 4,867, 0 and 0 |

Neither 512 handshakes nor smaller crowds showed a clear gain. With batches of 16 that box already begins 350 to 530 newcomers a second, so what holds them back is
probably the CPU that handshakes take, though that was not profiled. To give them more, the riders who are in would have to be slowed.

**Test.** `TestRidersWhoKeepAskingDoNotShutNewcomersOut` in `internal/httpd/server`, a case of `TestWhoIsEvicted` in `internal/httpd/connlimit`, and
`TestRationedRequestsDoNotPileUpBehindTheGatesLock` in `internal/read/admission`. Each fails without its part. The fault test then passed four runs of four, in which riders gave up 1,623 to 2,192 times, as the crowd first came.

**Since then** a port's room follows the box's memory, and a batch grows under TLS too, to a sixteenth of what is free (`TestRidersWhoKeepAskingDoNotShutTLSNewcomersOut`).
A port whose riders take all its CPU [refuses the newcomers that it can't begin](full-port-leaves-newcomers-waiting.md).

**Cost.** In such a crowd every rider now waits about 2 s for a refusal, where a fifth of them waited 0.4 s and the rest got nothing.

**Attack.** The tests in `server` and `admission` fail without the fix. An independent check tried to abuse the longer excuse on a real box, with up to 15,000 connections that sent one byte, or half a header.
None of 60 other requests failed, at 133 MB or less. It didn't run the crowd again.
A second check ran crowds on real boxes, and found that **the larger batch evicts honest riders under TLS.** A box on a quarter of a core had 500 riders who kept asking, and 3,000 who dialled for each read.
In three runs of 18 s it broke off 3,978 to 5,832 requests, publishes among them, and served 9,000 to 13,000 reads. Without the fix, or with batches of 16, it broke off none and served over 41,000.
Crowds of 4,000 and 9,000 in plain HTTP fared about as before. Eleven kinds of stalled connection cost none of 140 honest requests.
