# Old, or wait?

## The problem
A box that can't get the newest version must choose between an older one and more waiting. Every failed run had added a rule for
that ([after a heal](after-a-heal.md), [overload](overload.md), [choked uplinks](choked-uplinks.md),
[reading through a cut](reading-through-a-cut.md)), until there were seven, in three packages, none of which could be tested without a network.
Under them lay six ways to tell that a peer was dead, and each was corrected by hand for the box's own lag and for its uplink's queue.
The same bug was found three times: a wait that had been left without its correction.

## What there is now

| question | answered by | from |
| --- | --- | --- |
| Which version? | `read/version`, which is pure | the query, the catalogue, and evidence with its age |
| Who has it, and is any of them in reach? | `read/locate` | answers, and questions that went unanswered |
| Is this peer alive? | `transport/liveness` | its silence since a probe, on the listening clock |
| Is there time for this read? | `read/admission` | how long ready work waits for the CPU |

**One clock.** It advances by at most an eighth of a second for each turn that the box gets at running. So "a second of silence" is a second
on a healthy box and eight turns on a starved one, with no threshold between the two, and nothing to add to each wait.

| option | verdict |
| --- | --- |
| Add a multiple of the lag to each timeout. | What we had. Every new wait must remember to. |
| Count only the time for which the box really ran. | Only reasoned about. A box that runs for 40 ms in every 1,240 would need 31 s to hear a second's silence. |
| **Credit each turn with up to 125 ms.** | Chosen. What was sent meanwhile lies in the sockets, so a turn is worth more than its length. |

**Timeouts follow answers.** A peer is suspect after 20 ms, two round trips, and twice the queue that short answers have lately met. There is one
estimate for the site and one for the uplink, since a peer that hasn't been asked lately waits in the same queue as the rest. It halves every 2 s,
because behind a cut no answer comes to correct it. One answer can only double it, or a peer that had been paused would slow every verdict.

**Suspicion is not evidence.** It is quick, and only steers a fetch elsewhere. An older version needs a search, in which every box that might have the
newer has ignored a question for a second. The locator keeps the dates of those questions apart from the record of liveness, because across a cut that
loses only what this box sends, a peer is heard all the time and answers nothing.

## One search at every size
The old search asked the 64 nearest boxes and the clerks of 64 more sites, for one version at a time. Beyond that a cut could hide a copy.

| option | verdict |
| --- | --- |
| Believe the registrars when two of them answer. | Only reasoned about. One that has restarted is reminded by each holder in turn, which in a large network takes far longer than 10 s. |
| Ask every box. | Exact, but 4,000 questions for each version that can't be found. |
| **Ask every site's clerks, about all the missing versions at once; and a site's other boxes only if its clerks can't speak for it.** | Chosen. |

The cost then depends on the number of sites, and not on the number of failing reads: sweeps are spaced to 1,000 questions to clerks a second.
That is more than the logarithm that the design allows a box, but only while some version that it is asked for has no known copy in reach.
Guesses now dial one box in each site at a time, where they had 32 dials in all. Behind a cut in 500 sites that is more dials, and so more handshakes at the heal. It has not been measured at that size.

`go test ./internal/read/locate` finds a moved copy across a cut in 3 sites and in 200, with its clerks well, down or restarted. On real processes,
`TestCopiesThatHaveMovedAreFoundInALargeNetwork` passed once with its network raised from 18 sites of four boxes to 70 of three, which is past the size at which all boxes are connected.

## Ten seconds, not forty
A box that has heard that it is behind held its reads for up to 40 s. It now refuses after 10, the promise's own time. Six had failed four seeds of 1,500, but all
at boxes that had just restarted, and those now serve what they have after 5 s. The snapshot itself is no quicker: a box whose snapshot is stuck refuses until it has one.

A holder that has released a version now says so, with its position. Before, a read inferred that from any holder that answered, and waited 700 ms in case.

## Overload
OVERLOAD

## The count
The code that this replaced had 1,254 lines and 47 constants: the reader, admission, and the three files of the search. It now has 1,767 and 38, with the
comments. **So it is longer, not shorter.** The record of liveness (268 lines) also replaces parts of the mesh, the pacer and the fetch, which are not in the first figure, and about 50 lines speak to boxes of the release before.
