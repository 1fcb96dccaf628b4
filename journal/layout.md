# A tree that shows the design, and one way to count and to ask

**The problem.** At `eae78ba`, `internal/frontend` had 22 packages, of which eight translated a protocol. The rest served
ports, counted, or asked other boxes how they were. `internal/api` held tokens, cookies and HTTP. `placement` imported
`read`, and the test of the imports had extra rows to allow it.

**The moves.** `auth` and `observe` are as first planned. `httpd` was not planned. Its `reply` is used by services and by
origins as well as by the frontends, so it could not go under `frontend`, which nothing below may import. The engine now
names the cache by an interface of nine methods, and the one error that both need is the disk budget's.

**Counting.** `tally`, `requests` and `history` are one package. The sum of a box's counters left the wiring, and two
copies of the code that adds up histograms became one. The two kinds of counter stay: one times a read to its first
bytes, in the frontend, and the other counts what the port sent, refusals included. `/metrics` shows both.

**Asking.** `survey` is part of `overview`: one type, one configuration, one bounded fan-out and one decoder. The admin
frontend used to choose between them, and now calls `Health`. Two routes remain inside it, and sending everything
through the sites' delegates was rejected by reading, not by a trial. A delegate skips the site-mates that it suspects
and waits 0.7 s for the rest, so `tidewater status` would say "silent" of a box that the asker itself can reach. And
`where` needs every version, where a report carries two. Either would have changed what operators see.

**Rigs that were used once.** `lab/pairs` timed the transport alone, for [lanes](lanes.md). `lab/coldreads` played one site's
reads on separate machines, for [one table](past-benchmarks.md#hard-links-on-separate-machines). No check ran either, and
`tidewater-lab hard-links` asks the same question of whole boxes. Both are gone, and can be had at `903b918`.

**The hit.** `web`'s `read` was one function of 135 lines, which called one with eight parameters. Its results are now in
a struct, `lookup`. The connection and the request are still passed beside it: Go's escape analysis doesn't tell a
struct's fields apart, so we expect that as fields they would move to the heap. `go test -bench Read -cpu 1
./internal/frontend/web` gives the same 8, 9 and 11 allocations, and the same bytes, as before.
On a busy machine, old and new in turn 12 times, the three benchmarks' medians were 2.0, 2.1 and 2.8 µs before and 1.9,
2.2 and 2.7 µs after. Single runs were up to 40% from those, so that shows no change, and would miss a small one.

**The lab, unpacked.** A program made the mechanical part of the change, with the types in hand: it split assignments,
moved statements out of `if`s unless that would have hidden another name, and named literals' fields. The result was then
read. Two seeds of the simulation gave the same digests before and after, and all eleven generated workloads the same bytes.

**The judges were not made one.** There are four, and the simulation's looks inside the boxes. Merging the other three
was rejected by reading them, not by a trial:

| judge | what only it does |
| --- | --- |
| `lab/faults/judge` | Keeps the whole record in memory, on one clock, and knows every stated limit of a promise. |
| `lab/bench/check` | Streams tens of millions of reads, each machine its own, with clocks that may differ. It holds nginx and Varnish to what applies to them. |
| `lab/powerloss` | Is told of no fault and sees no disk. It checks deletions' numbers, and that the last reads are as new as anything that anyone saw. |

A judge as strict as each would have every rule of all three and only the excuses that all of them allow, or else a switch
for each caller. We expect that the first would fail runs for stated limits, and the second is three judges in one folder. What they
do share is the order of versions and a read's exact bytes, a few dozen lines in each. The third was instead given a
function for each rule; old and new gave the same verdicts on 500,000 random histories.
