# Old, or wait?

## The problem
A box that can't get the newest version must choose between an older one and more waiting. Every failed run had added a
rule for that ([after a heal](replaced/after-a-heal.md), [overload](overload.md), [choked uplinks](replaced/choked-uplinks.md),
[reading through a cut](replaced/reading-through-a-cut.md)), until there were seven, in three packages, none of which could be
tested without a network. Under them lay six ways to tell that a peer was dead, and each was corrected by hand for the
box's own lag and for its uplink's queue. The same bug was found three times: a wait that had been left without its
correction.

## What there is now

| question | answered by | from |
| --- | --- | --- |
| Which version? | `read/version`, which is pure | the query, the catalogue, and evidence with its age |
| Who has it, and is any of them in reach? | `read/locate` | answers, and questions that went unanswered |
| Is this peer alive? | `transport/liveness` | its silence since a probe, on the listening clock |
| Is there time for this read? | `read/admission` | how long ready work waits for the CPU |

**One clock.** It advances by at most an eighth of a second for each turn that the box gets at running. So "a second of
silence" is a second on a healthy box and eight turns on a starved one, with no threshold between the two, and nothing
to add to each wait.

| option | verdict |
| --- | --- |
| Add a multiple of the lag to each timeout. | What we had. Every new wait must remember to. |
| Count only the time for which the box really ran. | Only reasoned about. A box that runs for 40 ms in every 1,240 would need 31 s to hear a second's silence. |
| **Credit each turn with up to 125 ms.** | Chosen. What was sent meanwhile lies in the sockets, so a turn is worth more than its length. |

**Timeouts follow answers.** A peer is suspect after 20 ms, two round trips, and twice the queue that short answers have
lately met. There is one estimate for the site and one for the uplink, since a peer that hasn't been asked lately waits
in the same queue as the rest. It halves every 2 s, because behind a cut no answer comes to correct it. One answer can
only double it, or a peer that had been paused would slow every verdict.

**Suspicion is not evidence.** It is quick, and only steers a fetch elsewhere. An older version needs a search, in which
every box that might have the newer has ignored a question for a second. The locator keeps the dates of those questions
apart from the record of liveness, because across a cut that loses only what this box sends, a peer is heard all the
time and answers nothing.

## One search at every size
The old search asked the 64 nearest boxes and the clerks of 64 more sites, for one version at a time. Beyond that a cut
could hide a copy.

| option | verdict |
| --- | --- |
| Believe the registrars when two of them answer. | Only reasoned about. One that has restarted is reminded by each holder in turn, which in a large network takes far longer than 10 s. |
| Ask every box. | Exact, but 4,000 questions for each version that can't be found. |
| **Ask every site's clerks, about all the missing versions at once; and a site's other boxes only if its clerks can't speak for it.** | Chosen. |

The cost then depends on the number of sites, and not on the number of failing reads: sweeps are spaced to 1,000
questions to clerks a second. That is more than the logarithm that the design allows a box, but only while some version
that it is asked for has no known copy in reach. Guesses now dial one box in each site at a time, where they had 32
dials in all. Behind a cut in 500 sites that is more dials, and so more handshakes at the heal. It has not been measured
at that size.

`go test ./internal/read/locate` finds a moved copy across a cut in 3 sites and in 200, with its clerks well, down or
restarted. On real processes, `TestCopiesThatHaveMovedAreFoundInALargeNetwork` passed once with its network raised from
18 sites of four boxes to 70 of three, which is past the size at which all boxes are connected.

## Ten seconds, not forty
A box that has heard that it is behind held its reads for up to 40 s. It now refuses after 10, the promise's own time.
Six had failed four seeds of 1,500, but all at boxes that had just restarted, and those now serve what they have after
5 s. The snapshot itself is no quicker: a box whose snapshot is stuck refuses until it has one.

A holder that has released a version now says so, with its position. Before, a read inferred that from any holder that
answered, and waited 700 ms in case.

### A read that never got its search
`go run ./lab/sim/soak -seed 28993249` broke the fourth promise. A box that had just restarted met one cut after another, and its first fetch
of version 53 ended after 10.3 s. The limit that stops a liar from sending a read round for ever then refused it, before it had searched
at all, and with version 52 on its own floor. A read whose time is up is now still allowed its first search, and an older version that a search
has found. Each gets 0.4 s. A search that needs longer, because the fetch left no evidence of silence, still ends in a refusal.

## Overload
Admission keeps its rule, and loses its own ways of telling a pause: waits are read from the listening clock. One case
was missing. On a busy machine a flood could stand in the sockets while few reads waited at the gate, so that next to
nothing was refused: one run had 617 refusals and 12,721 abandoned reads, and four probes had too old an answer or none.
A request that has lain for a second of listening now counts as a standing queue too.

Each figure is goodput as a share of capacity in one run of `TestAFloodThatBeginsInAPauseCostsNoMore`, which asks for
0.5. All but the first row ran four to eleven at once, with a load average of 120 to 260 on 32 cores.

| | goodput |
| --- | --- |
| one at a time: with the old fetch; with the new | 0.82; 0.53 |
| four cores for each run | **0.05**, 1.26 |
| and with no spell of draining the sockets | **0.12**, 1.13 |
| and with draining before any refusal, and half the room after a pause | **0.27**, 0.66 |
| and with a least limit of 32 | **0.12**, 0.70 |
| two cores | **0.14, 0.14, 0.40**, 1.30 |
| two cores, and the sockets' queue counts (kept) | **0.48**, 0.87, 0.93, 0.97 |
| four cores, the same | **0.29**, 0.63, 1.15 |

So it helps, but **the test can still fail on a machine that is that busy.** Two more runs, one at a time but with a
load average near 150, gave **0.498** and 0.73. The capacity and the flood are measured at different times, while other
work takes a varying part of the machine. That is the likely cause of the spread, but it is not shown. The slack over
0.5 is thin.

**It ends when its cause does.** 170 boxes that used 4.7 cores were held to 2 for 30 s:

    tidewater-lab generate rush --boxes 170 --shrink 10 --rate 3400 --objects 5000 --warmup 5s --duration 85s --publishes 10 --out w
    lab/workloads/squeeze.py 2 tidewater-lab run w --out run

The p99 wait was 33 to 51 ms before. For reads that began 15 to 20 s after the cores came back it was 31 ms, though one
later spell of 5 s had 197. No promise was broken, and 7 reads failed. But during the squeeze waits reached 28 s, most
publishes failed, and boxes lost their leases and marked their answers stale. With the old fetch it took 20 s. A first
try, on cores that other work had filled, never recovered; the lab's own player was 38 s late in it. Nothing larger has
been tried.

## The count
The code that this replaced had 1,254 lines and 47 constants: the reader, admission, and the three files of the search.
It now has about 1,800 and 38, with the comments. **So it is longer, not shorter.** The record of liveness (268 lines)
also replaces parts of the mesh, the pacer and the fetch, which are not in the first figure, and about 50 lines speak to
boxes of the release before.

## Can a limit go?
The fourth promise has ten limits, each from a mechanism. Four looked removable. **None was, so there are still ten.**

| mechanism | what was found |
| --- | --- |
| A box that has just started or woken serves what it has after 5 s, where any other refuses after 10. | Removed (`126ddb4`), and put back. `go run ./lab/sim/soak -first 7100000 -seeds 600` failed one seed without it, and none with it. In 7100377 a box started, heard that it was behind, and lost its snapshot's sources to one cut after another. It then refused five names that were on its own floor. |
| For 3 s after a heal a box serves what it has. | Not tried again. Without it, [400 real boxes](cuts-by-site.md#what-400-real-boxes-then-showed) held every hit for 3 to 4 s, and the aim is 2 s. |
| A read looks back through 1,024 versions. | ([Since removed](bugs/too-many-versions-back.md).) Only reasoned about. Without a bound, any reader at a cut-off box could have it, and its site-mates, walk a name's whole history for each refused read. Sharing and remembering those walks would be two mechanisms in place of one constant. |
| A holder that is heard, but doesn't answer, gets three times as long. | Only reasoned about. With less, a holder that is only behind with its questions costs a reader the newest version. With no end, a cut that loses one direction stops the old one being served. |

The first of these can go once a snapshot can't be stuck for 10 s while some box in reach is ahead.

## Why each limit is left
The numbers are those of [the fourth promise](../docs/GUARANTEES.md#4-visible).

| limit | why no fix is possible, or which bug it is |
| --- | --- |
| 1. A box that is far behind | A bug, for the names that it can't be lent, or has no room to keep: [heal-refuses-everything](bugs/heal-refuses-everything.md). |
| 2. It waits, and may then refuse | The 503 is that same bug, or else no copy of the lent version came. The wait is within the 10 s. A box that gets neither entries nor an opinion in that time can't be told from one that is cut off beside a box which shows a head and keeps back the entries, so it [serves as in a cut](bugs/thin-link-worse-than-cut.md). A holder that claims bytes and sends none can be told from a slow one only by waiting, and a link carries only what it can. |
| 3. Just after a start or a heal | It takes nothing from the promise, which is owed only after 10 s of running and reach. That holds only if a heal is noticed within 7 s: see limit 10. |
| 4. A second of silence | A holder that says nothing can't be told from one that is cut off. With no such time, no old version could ever be served in a cut. |
| 5. Longer on a choked uplink | An answer that is queued is silence too. A box must either wait for the queue, or serve an old version with the new one in reach. It waits, but not for ever, or a full uplink would hide every cut. That a site-mate can feign a queue is a bug: [false-queue-holds-a-read](bugs/false-queue-holds-a-read.md). |
| 6. Paused or starved | A box that doesn't run hears nothing, so that time says nothing of the others. |
| 7. Starved and behind, or a busy holder | The box has evidence that a newer version is in reach, and no means to get it. The old one would be a wrong answer. |
| 8. Overload | A box can't do more work than it has time for. |
| 9. A deletion or a release | The version before a deletion must not come back. For a release, two promises conflict: [release-hides-old-version](bugs/release-hides-old-version.md). |
| 10. News among many sites | A bug: [lone-heal-is-noticed-late](bugs/lone-heal-is-noticed-late.md). |
| Over S3, a range that would splice | The request is the same as a new read's, and one of the two must lose: [s3-download-spliced](bugs/s3-download-spliced.md). |
