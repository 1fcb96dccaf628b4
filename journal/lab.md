# An instrument that doesn't trust the system

Every claim about Tidewater's speed or safety comes through `tidewater-lab run`, so a lab that is lenient or slow would
spoil them all. [docs/reference/lab.md](../docs/reference/lab.md) says what it does. This is why. All figures are from a
32-core machine that other work kept 30 to 75% busy, so the tails are pessimistic.

## Bytes that can be checked

The lab must check any range of any publish at 500 MB/s, with nothing stored. I used an AES-CTR keystream, keyed by the
name and the publish's number. It can be entered at any offset, and checking is an XOR in place and a test for zeros:
**5.2 GB/s on one core** (`go test -bench . ./lab/bench/content`). Two others were only reasoned about. A hash for each
version can't check a range. Windows into one random buffer would be quicker, but two objects would share bytes, and a
box that mixed them up could pass.

A read can overtake its publish's acknowledgement, and an acknowledgement can be lost, so the client may meet a version
that it has never heard of. It then checks the bytes against every publish of that name whose version is unknown, and
notes which one survived. The check afterwards insists that versions and publishes pair off one to one. That also turned
out to be all that several machines need: none has to be told another's acknowledgements.

## Being on time

The player's lateness is part of every wait, and a hit takes about half a millisecond. These ran on 20 nginx boxes, for
10 s each (`tidewater-lab generate rush --boxes 20 --rate 300`, or `6000`), and the figure is the report's
`lab.late_ms`.

| how the player waits | reads/s | p50 late, ms | p99 late, ms |
| --- | --- | --- | --- |
| `time.Sleep` | 300 | 0.50, 0.52 | 4.4, 4.2 |
| `nanosleep` | 300 | 0.20, 0.21 | 1.7, 2.2 |
| `time.Sleep` | 6,000 | 0.28, 0.26 | 2.9, 1.4 |
| `nanosleep` | 6,000 | 0.23, 0.26 | 2.7, 2.4 |

Go's timers are rounded up to a millisecond when a process is idle, which matters at low rates and not at high ones. The
p99 followed the machine's other work more than my code, so for the next two changes I ran both variants at the same
time.

| | reads/s | p50 late, ms | p99 late, ms |
| --- | --- | --- | --- |
| `nanosleep` | 300 | 0.21, 0.21 | 0.70, 0.38 |
| and yield first, so that the request runs on the thread that is already awake | 300 | 0.15, 0.15 | 0.54, 0.30 |
| yielding, with both runs squeezed onto the same 8 cores | 6,000 | 0.28, 0.21, 0.22 | 1.96, 0.78, 1.03 |
| and asking Linux for short time slices | 6,000 | 0.24, 0.21, 0.21 | 1.23, 0.58, 0.80 |

Both stayed. With 150 nginx boxes at 6,100 reads/s and 370 MB/s, before those two changes, p99 lateness was 1.02 ms with
the machine 46% busy, and 0.38 ms at 17%. The player took about one core. On a saturated machine it was 7 ms, and the
report said that the lab was the bottleneck.

The client keeps its own pool of connections and parses answers with `http.ReadResponse`. `http.Transport` would add two
goroutine hand-offs to each read; I did not measure that. The pool has a second job. A paused box accepts every
connection, and an open loop never stops offering: a paused site of five at 600 reads/s would want 90,000 in 30 s. So
connections are rationed, with a share for each box that no other can take.

## Auditing a floor that moves

Scanning disks one after another can miss a moving copy at both ends. There were four ways round that, and I built only
the last.

1. *Freeze the network for each count.* It is exact, and ruins the timed figures.
2. *Scan again until two rounds agree.* It needs one process that sees every disk.
3. *inotify.* It gives exact order on one machine and none across several, and its queue overflows just when most is
   happening.
4. *Record, and judge afterwards.* The audit only writes down that a copy came or went between two times. The check
   counts every copy that may have been there. It is a pure function, so its tests are a few lines each, and records
   from many machines can simply be put together.

The price is that a short dip goes unseen. A folder is listed again only when it has changed, only new files are read,
and the audit rests nine times as long as it works. On a small network that is a round every 0.1 s. I guessed a few
seconds for 200,000 objects, and was wrong: with 50 publishes a second every `floor/` changes all the time, and a round
of 600,000 files came only **every 15 s**. Listing names alone, and marking entries in place, took a folder of 25,000
from 19.8 to 12.7 ms (`go test -bench . ./lab/bench/audit`). I have not repeated the large run. If such dips come to
matter at that size, inotify should say which files to look at. A version that is lost for good is always seen, and so
is a bad file, since the last round reads them all.

The lab's own damage goes through the audit, between scans, so the record says which copies the lab destroyed. Those go
on counting until repair is due. Excusing the whole *version* for 60 s would have been simpler, but would hide a holder
that let go just when another was wiped, which is the very race to look for.

`disk_mb` has the opposite trouble: a slow walk may count both a file and the one that replaced it. An excess is
reported only for bytes that a second look finds still there.

## Does it catch anything?

The checks passed their planted violations at the first try, which proves little, since I wrote both. So I broke
Tidewater itself in five ways, one line each, and played one workload on each build: 8 boxes, 22 s, with a corruption, a
wipe, and two publishes during a cut.

| build | exit | violations |
| --- | --- | --- |
| unchanged | 0 | none |
| a chunk always passes its hash | 1 | 14 `exact` |
| `Tidewater-Min-Version` is ignored | 1 | 2 `forward` |
| the disk budget is ten times too large | 1 | 8 `disk` |
| nothing is repaired | 1 | 48 `saved`, each just after its 60 s |
| a name reads as its last version but one | 1 | 9 `visible`, from reads and from probes |

Each tripped its own promise and no other. `lab/e2e/lab` adds the last: it deletes floor copies under a running network,
and expects `placement`. The lab killed with SIGKILL left no process behind, with any of the three systems. In the other
direction, `ebb` and `swing` on 16 boxes with `--idle-after 10s` let go of 43 floor copies between them, and raised no
false alarm.

## Where the definitions left room

- *A failed read's size* isn't in the history, so `finish_ms` takes the reads that **received** over 256,000 bytes.
  Otherwise nobody could work it out again. A large read that fails at once still counts in `wait_ms`.
- *Silence for 1 s* counts in the middle of an answer too, or a box that was paused there would cost 30 s.
- *A refusal* 10 s after a publish is a failed read, not a broken promise, unless it is a probe's. An overloaded machine
  must not be able to convict a system of lying.
- *Patience.* The client sends `Prefer: wait=27, processing` to every system. The caches hold a miss through a cut by their configuration, and
  Tidewater only for a client that asks. Without the header those reads would be prompt 503s, and count as failed.
- *Peak memory* is reset each second, so that a phase doesn't inherit the preload's.

## The preload, and clearing up

5,000 objects (0.6 GB) took 5 s on 30 boxes. 200,000 small ones took 97 s on 24 boxes, and 5 s more to settle and
verify; checking that run's 150,000 requests took 4 s, and the lab's largest size was 2.6 GB. On 150 boxes the rate fell
to about 900 a second with the machine saturated, since every box applies every record. I stopped that run, and **Ctrl-C
took 43 s**, with a few hundred thousand files to delete one by one. Boxes' folders are now removed side by side, after
the report is written. It is still slow: 700,000 files took about 30 s.

## Several machines

The machines share a plan and a start time, and nothing else. I gave up one thing for that: a client's memory doesn't
follow it to another machine. My first version also shaped each connection only where it was dialled, so that a site's
uplink was capped once for *each machine* that called it. Now a connection passes a relay at both ends. `lab/e2e/lab`
plays one run as four hosts on loopback, and merges it.

## A flush that outlasted the start

`TestFourMachinesPlayOneRun` failed once, on a machine that others were writing to. All four parts were ready with 32 s
to spare, and then all missed the start by the same 0.4 s. In those last 6 s they call `syncfs`, which waits for
everybody's writes. That is the likely cause, though it wasn't timed. One machine of several now stops waiting for it
2 s before the start, and says so. The test is unchanged, and passes with a flush that is made to take 7 s.
