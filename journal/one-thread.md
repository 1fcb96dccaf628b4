# A quiet box runs on one thread

**Problem.** On [the target's mix](quiet-box.md) a read woke its box 16 times, and only 5 of those were a packet or a timer. The rest were idle threads that Go wakes at each
hand-over between goroutines, its monitor thread, and syncs. The aim was half of 3984dbec's CPU, and 6 wake-ups.

**Result: both are missed.** A read takes 0.77 to 0.81 of 3984dbec's CPU, and about 6.8 wake-ups. A match night of 24 boxes took 43.6 s of CPU, where 3984dbec took 51.4 and nginx 23.2 (one run each): 1.9 times nginx, against an aim of 1.5.

## Each change alone

Each pair played side by side on eight cores of a shared machine, with a ceiling of two threads, and ext4 on a device in memory. So compare within a pair. The same build differs by 15% from one minute to the next.

| change | µs a read, before and after | wake-ups | p99, ms |
| --- | --- | --- | --- |
| [packs](packs.md) | 872 → 795; 856 → 779; 857 → 788 | 16.5 → 14.6; 16.0 → 13.4; 15.7 → 13.6 | 19 → 18; 18 → 20; 20 → 18 |
| one thread while quiet | 776 → 715; 741 → 671; 763 → 702 | 13.4 → 9.0; 12.5 → 7.9; 12.9 → 8.5 | 17 → 18; 17 → 18; 16 → 18 |
| 5 ms of slack for the monitor | 671 → 659; 702 → 680 | 7.9 → 6.2; 8.5 → 6.2 | 18 → 19; 18 → 20 |
| a sync hands its thread over first | **784 → 804,** once, on a shared disk | 6.4 → 7.0 | 176 → 157 |
| the runtime's tables on huge pages | 755 → 734; 691 → 657; 718 → 684; 711 → 696 | the same | 17 → 17; 19 → 18; 16 → 16; 16 → 18 |
| a build with cgo, which had cost 19% | 598 → 615; 838 → 811 | 6.7 → 6.8; 8.9 → 8.0 | |
| **3984dbec, and then all of these with every other change since** | 779 → 598; 1,039 → 838 | 15.5 → 6.7; 19.6 → 8.9 | **13 → 19; 81 → 244** |

That 19 ms was there before any of these changes. In the last pair the whole machine was late, and why the new build bore that worse was not traced.
Syncs hand over, at 3%, because a real disk's would otherwise stop the one thread for up to 10 ms each.

## Noticing a surge

A burst of handshakes must have all threads within about 20 ms.

| option | |
| --- | --- |
| Look every 250 ms (the prototype) | too late |
| Look every 20 ms | 50 more wake-ups a second, on an idle box too |
| A signal for each 10 ms of CPU used | free when idle, but its goroutine joins the back of the very queue that it should notice |
| **Each read of a socket looks, at most every 10 ms** | free when idle, and done by the goroutine that is running |

A starved box uses little CPU, so the length of the run queue counts too.

**The prototypes had seemed to lose a third flat out. That could not be repeated.** Reads for each second of CPU, over nginx's, were 1.02 for 3984dbec, 1.04 with the prototype of threads,
and 1.10 with the other four. Single runs of each went from 0.8 to 1.3, so it was probably noise; all five were not played together again. This build gave 0.98, and the one before it 1.00.

## A stall

A box answered 1,000 hits a second for 7 s while a release of 20,000 files was deployed. Its slowest hit took up to 300 ms, and with its threads fixed at two, up to 80.

**The suspect was wrong.** It was a collection that begins on one thread, since `GOMAXPROCS` can't change until that ends. Making the change on a goroutine of its own had not helped.
An execution trace showed collections of 12 to 20 ms, all on two threads. The stall was 490 ms in which the box stayed on one, while goroutines were ready for up to 130 ms.

The deploy's checks of floor copies hand work from one goroutine to the next. Go runs such a chain as one turn, and takes from the queue of ready sockets once in 61 turns.
So reads were rare, and they are what looks for a surge. When one did look, the box was short of the share or the queue that would count, since five others had the same cores.

Timers fire between any two goroutines. So each look now puts off a timer by 15 ms. If that fires, and goroutines are ready both then and 5 ms later, the box takes all its threads.
An idle box pays a wake-up after each spell of work, and a busy one next to none. That cost was not measured.

| five deploys each, six boxes on four cores, one build after the other | each one's p99, ms | its slowest hit |
| --- | --- | --- |
| before | 269, 183, 87, 216, 160 | 320, 223, 126, 251, 252 |
| with the timer | 57, 55, 49, 95, 136 | 96, 91, 131, 155, 191 |

A sync's end looks too, since work may follow one with no socket read. That was added after these runs.

## The monitor's slack

A thread can set only its own slack, and the monitor runs no goroutine. So all threads take the long one, and the others give it back. With cgo Go can't have all
threads make a call, so the program sets its slack and starts itself again. A thread that the monitor starts inherits the long slack, which the prototype had missed.
2 ms left 7.7 wake-ups and 20 ms 6.2, but a call that blocks unforeseen holds the box for twice the slack.

## What is left

The profile is flat: 75% is user code, running cold, and no function has 4%. Riders take 25%, the mesh 30%, the ledger 17% (13 batches a second, each with a signature
and two syncs), and the poller 5%. CBOR is 6% in all, allocation 5% and Ed25519 4%. **Profile-guided optimisation gave 741 → 736 µs,** and was dropped.
Half would take fewer messages and fewer batches of the ledger, not cheaper ones.

Among 4,000 boxes, walking every link to find the site-mates took 1.9% of a box, and ranking every far box whenever a round trip drifted 1.8%. The first is now a list, and the
second is done an eighth as often. Neither has been timed at that size.
