# The ledger names the holders

## The problem

A record named only a version's first holders. A later one told three registrars and two boxes of its own site, and
reminded them for ever. A reader behind a cut then swept the network for whoever knew. That was the largest storm at
4,000 boxes, it could still hide a moved copy for 40 s, and when everything restarted together, holders that could not
find each other made second floors, which had a mechanism of their own.

An independent check also showed that custody believed too much. A stolen box put dead boxes' names on relayed
questions, any question counted as a sign of life, and 150 s after two boxes died, 14 of 20 versions had one copy. Looking
for siblings found three more. A relayed notice cleared the transport's suspicion of its supposed sender. Any box could say
"I hold this too" and be counted, which masked a loss. And since the three who stayed were spread over as many sites as
could be, such a claim from a new site made an honest holder let go.

[An earlier entry](replaced/lost-and-hidden-floors.md) turned down putting moves in the ledger, because "every box would hear of
every move, and custody would need a leader". The first is true, and a move's entry is far smaller than a publish's. The
second is true only of moves, which can wait.

## What was chosen

[The design](../docs/design/copysets.md) says how it works. The rivals below were reasoned
about, and not built.

| question | chosen | and not |
| --- | --- | --- |
| Where are the names? | In the record, changed in place. Whatever read a record's holders now sees the present ones. | A table beside it, which every reader of a record would have had to remember. |
| Is a destination marked as pending? | No. A name means "ask this box", and a wrong one costs a reader one refusal. | A third entry for each move. |
| How does a request reach the leader? | Signed by both boxes, up the tree, in batches. | A call from each box, which needs no signatures. After a mass outage, half the network would dial one box. |
| When does a silent holder lose its name? | Only with its place in the roster. | On the word of two other holders. That is one more way to hide a copy, and the silent box may come back as the last. |
| Does a repair wait for its name? | No. It copies first, with or without a leader, so there is one path. | Naming first, as a move does. |
| Does an offered copy count? | Never. If the floor is short, a holder recruits as usual, and the offering box is as good as any. | Checking the offer's bytes. A liar can fetch them from anyone, and drop them afterwards. |
| Who stays, of four? | Those named longest. | As many sites as can be, which is how a newcomer displaced a holder. |
| When does an announcement end? | After four of the ledger's ticks, which don't pass in a cut. | By a clock, which would need renewals all through a cut; or by withdrawal alone, which races the announcements into the large side at the heal. |
| How fast may the network repair? | Each box guesses how many others are repairing, and corrects that by the names that it sees recorded. | An even share, which at 4,000 boxes is a copy every 20 s even when one box has died. Or a queue at the leader, which would put the overload on it. |

The registrars, their reminders, the forwarding addresses and the search for second floors are gone. The code is not
shorter for it: `ledger/naming` is larger than what it replaced in custody. What went is work that grew with the network.

## What the model added

`move.pml` lets any box be named, copy, step back, delete or resign at any moment, with a resignation held up for any
time. Writing it showed a hole in the first version of the code. A box lets go and resigns. Before that is recorded it is
given the version again, under its old name, and is another's witness. Then the resignation lands, and only two names have
a copy. A witness now says whether it has a resignation open. Spin finds no error in the 275,152 states of the rule as
built, and breaks each of four weaker ones within 9 steps.

It has since gained the floor itself, and a reader who follows the names while copies move. Spin finds no error in 2,289,239 states, and breaks the
promise that each of eight weaker rules should, within 12 steps. The reader needs an assumption: that at most one copy goes during one search. Without it
Spin keeps the copies ahead of the reader, which must then search again.

Reading the finished code as a thief would found two more, each now a test that failed. Any box could tell an empty named
holder that it was not needed, and so spoil a move between its naming and its copy. And a box kept quiet about its
unnamed copy as long as one named holder answered, so a liar that was the last name hid the honest copies.

## Figures

All are from a machine that was busy with other work.

| | |
| --- | --- |
| 500 simulated boxes, 25 of them dead for five minutes (`go run ./lab/scale -boxes 500 -scenario dead`, at `ab47ed8`) | 769 versions were short. Copying began after 25 s, and none was short at 60 s, for 808 copies. No live read failed. A box sent 35 messages a second at the peak, and 21 to 26 before the fault. |
| The same, with 44 cut off for 200 s (`-scenario long-cut -fault 200s -after 40s`) | On the large side, 1,278 versions were short, and one at 60 s. That one had its floor by 165 s. The small side made some 2,450 copies that it could not record. No live read failed, and the p99 was 36 ms just after the heal. |
| The shares alone, in a model with 2,000 of 4,000 boxes making 50,000 small copies (`go test ./internal/custody/rules -run 'Outage\|OneDead' -v`) | 294 s, and 233 a second in the busiest 20 s, against a target of 200. With no leader, 483 s. One dead box's 156 copies took 21 s. |
| A lying box and two dead ones, of 12 real processes (`lab/faults/check -run LyingBox`) | Every version that had an honest survivor had two honest copies 54 s after the deaths, and the 27 that the liar had only claimed had their whole floors. |

With the rules of standing taken out, two `TestALiar…` scenarios in `internal/custody/repair` fail, and so does the one on real processes. With announcements
taken out, a box behind a cut refuses a read that a copy in its reach could have served.

### Two wrong guesses, which that cut showed

A box told its recent contacts whenever its board changed, and being told made the teller a recent contact. So every box
that had ever been probed stayed one, and a cut-off box sent 35 such notices a second. Now only a poll makes a contact,
and it sends 5.

And announcements did spread at the heal, though their ticks were meant to stop that. The catalogue jumped ahead, and
the board renewed the old list with the new date, a moment before custody withdrew it. A list is now dated by when
custody last wanted it. In the 10 s after the heal, a box with no readers on the large side went from 42 messages a
second to 30. Each is one run.

## What it costs

- A move takes ten seconds longer. Placement therefore runs up to 32 at once, and a drain goes on copying while earlier
  copies wait.
- Balancing makes one copy at a time, and each now waits for its entry. That was not measured on a large network.
- Every box applies every new name. While the returned boxes' stand-ins were let go in the simulation above, a box's polls
  of the ledger went from 6 to 12 a second. That was before news travelled in batches.
- At a heal, a box that was cut off compares notes with its co-holders at once, some 11 a second, and each may need a dial.
  Only the letting go of surplus copies waits its turn.
- The audit of demand copies may no longer be relayed, so it opens at most one connection every 10 s. In a large network
  a rescue is that much slower to come.
- A box that was given a copy can still lie about it. Only reading the bytes back would show that, and a liar could fetch
  them to order.

## Every unnamed copy is announced after all

To keep a heal cheap, a box with a leader had announced only a copy for which it heard fewer than two named holders, or none just
after a heal. `lab/faults/check -seed 6103` then broke `visible` in two networks of fourteen. In each, a repair made during an outage had
left a surplus copy with no name, and then all the named holders went out of reach. Reads were refused 2 s later, beside a copy that had
been in reach for much longer. A holder takes up to 10 s to miss its co-holders, so no rule that waits for that can keep the promise.
The rule is deleted. The price is the one that it had saved: after a heal every box hears of every copy that the small side made. The figures in
[SCALE.md](../docs/SCALE.md) are from before this change. In simulation at 1,000 boxes (`go run ./lab/scale -boxes 1000 -fault 100s -after 25s`)
a box then sent 5 to 8 KB a second of announcements for at least 25 s after the heal, and a trusted box up to 35. The usual p99 was back at once.

## A box that was catching up dropped announcements for good

The same seed, run again on that mend, failed in another network: 15 reads in 3 s, refused or stale, at a box that had been wiped
inside a cut-off site. Its neighbour had an unnamed copy. A box with an empty disk pulls announcements in its first poll, before it has a
roster. It dropped those of boxes that it didn't know, and noted the neighbour's board as taken, so it learnt nothing until that board next
changed. Such an announcement is now fetched again. The cause was found by reading; a unit test has it, and fails without the mend.
It had siblings, and [the mechanism was replaced](announcements.md).
