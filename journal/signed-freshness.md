# Signing the word that there is no news

The learnt clocks described here have since gone: see [beats](beats.md).

## The problem

Entries were signed, and freshness was not. A stolen box could tell those below it in the ledger's tree that nothing had happened. They
then served old versions unmarked, and said 404 for new names. Beyond 45 sites that reached other sites' readers.
[An independent check](thief.md#why-freshness-was-left-unsigned) found this by reading. The fault check's thief had only ever run among 18 boxes,
where every site follows a voter.

It was first made to show. `TestAThiefAboveOtherSitesMakesNoneOfThemSeemFresh` runs 52 sites, five with a trusted box, and cuts a site off with
the thief that it follows. With the mend reverted, that site served a version 12 s after its release, unmarked.
`TestABoxThatReachesOnlyAThiefKnowsThatItMayBeBehind` does the same in simulated time, and all three of its cases failed.

    lab/faults/check -run AboveOtherSites

## The options

Only the last was built. The figures for the others are on paper.

| way | what it costs |
| --- | --- |
| A nonce in every poll, folded into the parent's next poll, as in Roughtime. | A parent's poll is already waiting when its children's come. So each hop up loses a renewal, and five hops down a proof is 5 s old on arrival, of a lease of 7. |
| The same, with each box asking for a renewal every second. | Children aren't in step, so every inner box sends its limit of 20 requests a second, for ever. |
| One clock for the ledger, which each box learns from a voter directly. | 4,000 handshakes at the voters, after every restart of the network. |
| **A trusted box signs its clock's reading, and a nonce is sent only to learn that clock.** | One signature to check each second, and a trip up the tree every few minutes. |

The earlier entry had turned down a signed counter, because a thief can play it back late. A counter that is a clock, and has once been compared
by a nonce, shows how late it is. And the trip up the tree existed already, for 404s. It now carries the nonce, so a 404 rests on a signature
newer than its read, with no allowance at all.

## Believing a little more than is proven

A proof looks older than it is by the time that its challenge took to go up: up to 50 ms and half a round trip for each hop. A box takes its lease for
overdue at 1.75 s, and a parent decides how long to hold a poll by the child's age. Going by proofs alone would have meant tuning both again. So the
parent's word still counts, up to 2 s beyond the proof. Honest boxes then behave as before, and the same rule says when to send another challenge: when that
cap is reached. There is no timer for it, and no list of which clocks to know.

## What it cost, and what it removed

Among 500 boxes in simulated time, calm, one run of each: `go run ./lab/scale -boxes 500 -fault 5s -after 5s`. That charges nothing for a signature,
of which a box checks one more a second.

| | before, `903b918` | after |
| --- | --: | --: |
| p99 wait, ms | 47 to 49 | 48 to 49 |
| an idle box's polls and answers a second, and their KB | 5.4, 0.5 | 5.0, 0.7 |
| a trusted box's | 58, 10.3 | 58, 16.6 |

Three defences went, since none had closed the hole: the list of boxes whose word counted, an audit of every ordinary parent each 3 s, and the
minute's ban on one that was caught. A parent that withholds now looks like one that is late.

## A mistake

Boxes to be challenged first waited in a queue of one. A thief that answers 40 polls a second always held that place, so a box that had restarted below it
never got to challenge an honest neighbour, and stayed stale. It now picks among them at random (`TestAParentThatProvesNothingKeepsNoBoxFromBecomingFresh`).

An independent check found two more ways to hinder with an answer that is genuine. A thief could answer each challenge at once and keep back the tick that
the statement named. The backup parent was then never asked, and a 404 became a 503 until the lease was overdue. Or it could fold in 25,000 challenges of its own, and
an honest box passed all 850 KB to each child. Such answers no longer end a round (`internal/ledger/hinder_test.go`).

It also found that a fair turn was not enough. Challenges went one at a time, and a thief that sat on each left a restarted box stale for over 40 s in 3 starts of 24,
with a fresh site-mate in reach. Now each box has one at a time. And a pick at random could lose every time until the lease ran out, after which
a box no longer asks its backup parents. That failed the test above 2 times in 200. It now picks another box than last time, and 300 runs passed.

The judge had excused everything about time in the thief's own site. It no longer excuses an old answer that is not marked.

## On lossy links

The soak with ordinary boxes, which go by proofs, passed once over real TCP with loss and jitter: no violation in 208,867 reads and 153 jumps of a clock.

    lab/faults/check -seed 7301 -run TestSoakWithOrdinary -storms 2 -packets stock -loss-pct 0.5 -jitter 5ms

The thief can't yet be started on packet links, since it expects its box to have a proxy. So no theft has been run under loss.

## The details, as built in 0.4.0

Once a second the leader has a majority confirm that it still leads, and that *beat* travels down the tree. A box is *fresh* for 7 s
from it, and otherwise marks its answers stale. It counts from when it sent its poll, so a delay can only make the beat look older. A box that starts or was paused forgets the beat, and its reads wait up to 700 ms for a new one.

An ordinary box may be stolen, so its word counts for only 2 s beyond what a trusted box has signed, in answer to a random challenge.
No two clocks are compared.
