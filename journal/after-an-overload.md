# After an overload

A network that has had twice the load that it can carry should be back to its usual p99 within 30 s. That had never been shown.
[The gate](overload.md) bounds the work that a box has begun, but two things stood outside it.

## How it is measured

    tidewater-lab generate rush --boxes 12 --shrink 2 --rate 10000 --objects 5000 --zipf 0.65 --one-hit -1 \
        --disk-factor 1.6 --warmup 1s --duration 94s --publishes 2 --out w
    taskset -c 0-3 lab/workloads/surge.py 0:0.05,20:1,50:0.05 tidewater-lab run w --out run

Twelve real boxes share one core, with small caches. They carry 3,500 reads a second well, and answer 5,000 to 6,500 at best. They get 500, then
12,000 for 30 s, and then 600. The p99 is *back* from the first 5 s after which it stays within 1.5 times its 35 ms. With `--rate 5000` and
shares of 0.1 the flood is 6,000. Other work shared the machine, and what its core could do varied by a third.

The lab has 20,000 open files, and runs out of them in every such flood. So much of the excess fails in the lab and reaches no box, and in most
runs the lab reports `visible` as broken, for probes that it had no connection for. A few probes got 503. None that I looked at got an old version.

## Patient reads were the overload's echo

A client that sends `Prefer: wait=27` is held when the gate sheds it. Each such read tried again by itself every few seconds, and was sent
an interim answer twice a second. In a profile taken after the flood, those answers were a quarter of the box's CPU. So the more a box held, the
less it could do, and what it held was still there when the flood was over.

| a patient read that is shed | back in, after 6,000 a second | after 12,000 | fewest answers a second in the flood |
| --- | --- | --- | --- |
| tries again by itself, as it did | 25 s, 20 | 25 | 1,650, 2,330, 1,630 |
| waits for one of eight turns (cbef1d8) | 20 | | 2,710 |
| **and only 512 may wait; the rest get 503** (799d0a6) | 10, 15 | 20, 10 | 4,250, 4,100, 3,970, 2,720 |
| the same with packet links | | 15 | 3,040 |
| with the rationing below, beginning at a lag of 1 s | | 15, 15; with packet links 15 | 3,140, 3,550; 2,270 |
| **and at 0.5 s, as it is now** (364458f) | | 15 | 4,680 |

On empty caches, 4,100 to 5,900 reads a second overloaded them too, and the p99 was back 10 s after that at 799d0a6, and 15 s with the rationing.
Packet links did not collapse here, where the lab has cores of its own. The runs in which they did had the lab's cores saturated too, and were not repeated.

My first network was 24 boxes on the core, which even the calm load kept 80% busy. There the three took **35 s, over 45 s, and 30 s**, once each.
A network with so little to spare still recovers slowly.

Turns alone looked like the answer in [the simulation](simulating-at-size.md), where they refuse next to nothing. But the backlog then lasts exactly as long as
the clients' patience, and they may ask for 60 s. The price of the bound is that a patient client can be refused in a lasting overload.

## Refusals can take the whole CPU

`go run ./lab/scale -boxes 150 -readers 1 -scenario overload` gives each box a tenth of a core and 600 reads a second, of which each that
is refused is tried at two more boxes. A refusal costs 95 µs there. A real one took 31 to 38 (`TestRefusingDoesNotKeepABoxFromTheLedger`, in lab/faults).
So these boxes can't afford even to refuse. Hits and refusals pass no gate, the ledger's news queued behind them at every step, and boxes fell over 10 s behind.

Twice the prices were lowered after that failure (48c47fc, 676c9d7), the second time to what had been measured.
[An independent check](audits/changed-tests.md) rightly called both weaker. **The first prices, load and unbounded queue are back,** and a box that stays far behind
now rations its intake ([since rebuilt](pools.md)): 16 requests in each round of its scheduler. One whose client has left meanwhile is dropped.

| | simulated, at the first prices | real: `TestOverloadCostsOnlyTimeOrRefusals/site` |
| --- | --- | --- |
| polling, and no rationing | 30 boxes: `visible` broken; back in 35 s | |
| turns, with no bound | nothing broken; 30 boxes 35 s, 150 boxes 30 s | |
| the bound, and no rationing | 30 boxes: **`visible` broken** 93 times | passed 6 of 6 |
| rationing whenever there is a limit, in the web frontend (3096faf) | 60 boxes: nothing broken; 30 s | **failed** 1 of 1: goodput 0.24, and connections were evicted |
| the same, in the fast path before a request holds memory (49c3c3a) | nothing broken; 30 boxes 30 s, 150 boxes 35 s | **failed** 3 of 9, on goodput |
| the same, after the request is parsed (not committed) | | **failed** 1 of 1: goodput 0.30 |
| only after a lag of 1 s, twice running (0edc09a) | 30 boxes 25 s, 150 boxes 35 s; with `-patience 0`, 60 boxes **broke `visible`** twice | passed 8 of 8 |
| **only after a lag of 0.5 s, twice running** | nothing broken in any; 30 boxes **35 s**, 150 boxes **35 s**; with `-patience 0`, 60 boxes 30 s | passed 8 of 8 |

A yield and a queue make each refusal a fifth dearer, and a flooded box's goodput is what refusing leaves. That is why it must be the last resort.

The simulation's frontend was also corrected in two ways, to follow the real one: it screens only impatient reads of several chunks, and tells the gate once how long a read lay unread.

## The prices, once more

A request whose client has left now pays to be read, as it did at first. So every price is the first, but for a record's, which a benchmark measures.
At `3a4eebd5` the usual p99 was then back in 30 s among 30 boxes, and in **40 s** among 150, with no promise broken. That is one run of each.

The judge was changed between two runs. It had come to hold every refusal against a box whose gate had no limit when it answered, and so failed 2 reads among 30 boxes and 37 among 150.
Those that it printed ended about 20 s after the flood, shed or out of time. A patient read that is shed in an overload may wait out its time and end just after it, whatever the box does.
At first a refusal was then also excused if the gate had a limit when the read was asked. An independent check found the old rule wrong, and that one too wide: it passed a box that never resumes a shed read.
So a refusal is now excused for 2 s after the limit has gone. That fails such a box 6,615 times among 30 boxes, and passes the real one.
Among 150 it fails 7 reads, which is [a bug](bugs/overload-outlasts-its-flood.md).

## Left open

- **The simulated overload still fails, on recovery: 40 s of the 30 allowed, among 150 boxes.** The requests that queue to be taken up are a backlog too, and it lasts until
  their clients give up. A real port has room for some 6,800 connections, which the simulation doesn't model. (Among 30 boxes the backlog is gone in 25 s, and one later step had 43 ms against a limit of 42.)
- Only the fast path is rationed, so a flood over HTTP/2 or at the S3 port is not.
- No real run has been seen to fall behind the ledger for want of rationing, nor is it known whether any of these runs began it.
