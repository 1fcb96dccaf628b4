# The seeded simulation

The ledger and the keeper each had a storm of their own, with stand-ins for each other, and nothing ran them together
with the read path except real processes, which take a minute for a scenario and never fail the same way twice.
[lab/sim](../lab/sim) runs the production ledger, store, publisher, keeper and delivery of four to nine boxes in one
process, under `testing/synctest`.

    go test ./lab/sim                                  four seeds, and a script for each bug that was found
    go run ./lab/sim/soak -first 20000 -seeds 10000    the soak
    go run ./lab/sim/soak -seed 42                     one seed's whole story
    go run ./lab/sim/soak -twice                       does each seed repeat?
    go run ./lab/sim/soak -planted all -seeds 1000     do the checkers catch bugs?

A seed is two storms of twelve faults that overlap, each followed by a lull, while clients publish, delete, release,
move copies and read. Then the network must come to rest. That is about 100 simulated seconds, and a third of a second
of one core.

## Making a seed repeat

| option | result |
| --- | --- |
| `synctest` alone. | Time is simulated, but the scheduler, `select`, map order and `math/rand` are not seeded. Nor can a box be paused: holding its messages leaves its timers running, so the code that notices a pause never runs. This is what `go test` uses, because it works with the race detector. |
| Hand every part a clock and a source of chance. | Only reasoned about. It touches every package, and still leaves the scheduler and map order. |
| Patch Go's runtime for the test binary, through `go build -overlay`. | Chosen, for the soak: [a table of one-line patches](../lab/sim/soak/tame.go). No file of Go's or of the product's changes. |

On the patched runtime nothing is preempted, goroutines give way at locks when the seed says, and each belongs to a box
that can be frozen, timers and all. My first version repeated on a quiet core, and differed for 45 of 100 seeds with six
running at once. A context cancels its children in the order of a map of pointers, and addresses vary. With that order
fixed, 1 of 100 differed; I didn't find out why. Logging also changed the schedule, by taking locks, so a seed now
always logs, and the story is thrown away unless it is asked for. In the end 300 of 300 seeds gave the same digest of
every message and event twice, on a busy machine.

A seed repeats only on the same commit and the same Go. Any change to the code deals new cards, so a failing seed is
kept as the script that it boils down to, in [found_test.go](../lab/sim/found_test.go). Each script failed without its
fix. The patches were written against Go 1.26.8, and need a Go that is installed, since a toolchain in the module cache
can't be overlaid.

## The checkers, and the bugs planted for them

The floor is counted on the disks, as they would be after a cut of power, at every commit, every acknowledgement and
every removal of a floor file. A copy that the simulation itself destroyed is excused only if that was after the box
began to ask.

| checker | planted bug, and the seed that caught it, counting from 0 |
| --- | --- |
| saved | a seal without a sync of the folder (4); two copies will do (3); voters never sync (8); staged bytes collected too soon (2) |
| exact | demand copies aren't verified (3); nor floor copies (3) |
| forwards | falling back past Min-Version (4); past the cookie's position (12) |
| visible | a lease of 20 s (1); never falling back (0) |
| kept | count, then delete (181); a rotten copy vouches (4) |
| budgeted | demand copies ignore the floor (0) |
| tidy | nothing is collected (0); stages wait for ever (100) |

All 15 were caught. "Count, then delete" took 181 seeds, so a short soak says little about races of that kind.

After the read path and the store were rebuilt, all 18 were tried again. Two had to be planted anew: the seal's sync had
moved, and a stage is now ended by asking its publisher, so the bug is that nobody asks (seed 57). "Count, then delete"
took until seed 808, and the other fifteen 19 at most.

With `-disks`, seed 113 had a box wait 20 s for a snapshot from one that had just been paused, while its site-mate had
the entries. It now polls the box that it waits for, and turns to another when a poll fails.

## Bugs that it found

1. **The founder, on an old disk, started a second history** (seeds 10214 and 12038). A restarted voter compares logs
   with a majority plus one, but a disk from the first day says that there is one voter, so it asked nobody, led, and
   gave version 14 to a second publish. One bad disk was enough. The first 10,000 seeds missed it, because their backups
   were all taken after the voters had settled; a flipped bit early in the founder's log found it. Now a voter that
   believes itself alone must hear from the trusted boxes among its seeds, which are kept with its credentials. That was
   not enough for the second seed, where all answered, but had lost the end of their catalogues to a cut of power, so it
   also asks what their Raft logs have committed. A network with only one trusted box still can't tell, nor can one just
   after a forced recovery.
2. **Six copies, for ever** (seed 70). A version had moved, and then everyone lost power. Each holder knew only the
   first holders, found them empty, heard nothing from the registrars, and repaired. That made two floors with no box in
   common, each of them whole. A box that has made a repair now asks the registrars again, three times in 90 s.
3. **A read took over 15 s to reach the box's own copy** (seeds 966, 2990 and 873). With its requests lost but its
   neighbours still audible, a box waited out each newer version in turn. It now asks about all the older versions at
   once.
4. **A site-mate's floor copy couldn't be found in a cut** (seed 1421), when it had moved there and the registrars were
   outside. The check on real processes found this at the same time, and its fix stands: ask the nearest boxes.

Seed 134 failed once, before seeds repeated: a box had not heard of a version that it should have. I couldn't get it
back, and no later seed did the same.

## Where the simulation was wrong

- It took a record that a box had replayed at its start for one never published (seed 874). It now takes the record from
  that box, and holds it against all the others.
- It demanded an answer for a name that was deleted and then published again out of reach (seeds 2027 and 12872).
  "Deleted" would be untrue, and the version before the deletion must not come back, so a refusal is right, as
  [GUARANTEES.md](../docs/GUARANTEES.md) says. [An audit](audits/earlier-audits.md#tests-that-were-changed-after-they-failed)
  narrowed that exception.
- It held a read to a copy that was made only while that read was under way (seed 28697). The copy must now be older
  than the read. With the last item, this is all that a checker of a promise was made to accept.
- It let a killed ledger go on writing while its goroutines wound down, and then undid only some of that (seed 9553).
  The files are now copied at the moment of the kill.
- It expected a box that was being drained to keep its seat (44 of 1,000 seeds). A drain is now a fault that ends like
  any other.

## Counts

| seeds | simulation | failed |
| --- | --- | --- |
| 0 to 9,999 | before the ledger's files could fill or rot | 2: bug 2, and seed 9553 |
| 4,650 from 10,000 | with that | 3: bug 1 twice, and seed 12872 |
| 20,000 to 29,999 | with every fix above; 10 minutes on 6 cores | 1: seed 28697, a checker's error |
| 30,000 to 32,999 | with that checker corrected | 0 |

Seeds 20,000 to 29,999 were 289 simulated hours and 65.5 million messages:

| | |
| --- | --- |
| stops | 65,955 kills, 54,974 cuts of power and 52,683 pauses; 39,658 of them sprung at a step of a publish, a count, a removal and so on |
| links | 27,881 cuts, 14,072 one-way cuts, 14,187 spells of loss and delay |
| disks | 6,434 old, 3,086 empty, 6,899 full, 7,019 slow; rot in floor copies 5,752 times, in demand copies 13,809, in the ledger 3,108 |
| writes | 361,831 publishes acknowledged, 42,562 refused and 37,900 left in doubt; 21,324 deletions; 58,620 releases |
| reads | 7.3 million, of which 1,082,339 were served stale, 109,165 refused and 519 broken off; 344,626 were bound by the ten seconds |
| floor | 221,808 live copies were let go, each with the floor counted |
| ledger | 16,518 catalogues were replaced by a snapshot |

**Large publishes.** The usual writers' objects are too small for [the chain](publish-chain.md). `-chains` begins each
storm with four of 2 to 2.5 MB, and strikes while they are under way: a kill, a pause or a cut of power at one of their
messages, a cut between their holders, or any other fault. `-chains -first 1000 -seeds 600` had 3,029 of them
acknowledged, 65,123 chunks asked of the holder before, and 1,218 cuts between holders. It found nothing.

## What it doesn't cover

- The mesh, TLS, the doors, services and hostile boxes. Links have delay and loss, but no bandwidth. Networks have at
  most nine boxes.
- A clock that jumps is expressed only as a pause, after which every timer is overdue. Clocks that run at different
  rates, or stand still through a pause, are not.
- The ledger's logs lose unsynced bytes, fill and rot, but its folders lose no unsynced names, and bbolt's file is
  trusted.
- At most two disks lose bytes in a run, and only one ledger in a storm. Beyond that nothing is promised.
- The ten seconds are demanded only where the promise's conditions clearly held, and not of a box whose disk is full or
  slow, or for a name whose newest versions someone has tried to release.
- Odd seeds shrink the ledger's segments and flush period, so that logs are trimmed and snapshots sent. Even seeds run
  the constants as they are.
