# Custody: letting go, watching and repair

How it works is in [docs/design/custody.md](../docs/design/custody.md). This is why. Unless a figure says otherwise it
comes from a 32-core machine that was busy with other work (load average 40 to 150).

## Letting go

**The problem.** Many holders may each decide that the others still exist, while some are paused or cut off.

`internal/custody/rules/custody.pml` has five boxes in three sites. Each may at any moment count, delete, make a copy,
restart, lose its disk or rot, with one unrepaired loss at a time. `go test ./internal/custody/rules -run Spin -v`:

| rule | result |
| --- | --- |
| Count, then delete | Broken in 10 steps: two holders count each other. |
| Count, then step back, then delete | Broken in 12 steps. The order is the whole idea. |
| Step back, but witnesses don't re-read | Broken in 7 steps: a rotten copy vouches. |
| Step back, but count boxes and not sites | Broken in 5 steps. |
| **Step back, count fresh hashes in two sites, delete** | No error in all 3,147,271 states. |

Only reasoned about: a lease on each witness needs clocks and a paused holder outlives it; asking the
ledger's leave would stop dissolves and moves when the voters are dead.

The rule is safe but by itself not quick, since rivals who all step back all fail. So every holder works out the same
three who should stay, and only the others try. A box that is moving its copy says "leaving", or else the
others would see four copies and pick the newcomer to go.

**Stepping back is not written to disk.** A restart forgets it, and also forgets the count that might have led
to a delete, so it is just a box that gave up. The model has that step.

**A test that could not fail.** With the step back deleted from the Go code, every scenario still passed, the
fifty holders included. They paused boxes at the unlink, but by then the store has dropped the file from its index and
the box vouches for nothing. The dangerous gap is earlier, between the count and the call to delete, and in
simulated time it had no length. `TestAHolderThatHasCountedIsNobodyElsesWitness` stops a box there. Each of these
changes, made by hand, now fails a test: no step back; no re-read; no expiry of answers; no sync of the file; no
sync of the folder; withdrawing the bytes of a commit whose outcome is unknown.

## Watching

**The problem.** A wiped box doesn't know what it had, and the ledger's hint is out of date once a copy has moved.
Control bytes and idle CPU must not grow with the number of objects.

| option | |
| --- | --- |
| Ask about each version now and then | Reasoned: grows with the objects. |
| A number that changes at each start | Reasoned: says that a box restarted, and not what it lost; misses a lost message. |
| Record moves in the ledger | Reasoned: repair would stop with the voters. |
| **One digest for each pair of fellows** | Six boxes in simulation sent 6,510 bytes of bodies between sites in ten idle minutes with 50 versions, and 7,110 with 550. |

The digest also repairs belief. Who holds what is kept only in memory, starts from the hint, and is put right
by the same comparison whether the cause was a wipe, a restart or a lost notice. So no notice needs a retry, and
custody has no file of its own that could be old, torn or rotten.

A digest only says that two boxes agree, and they can agree and both be missing something. Most of the bugs below were
that.

## Repair

A copy known to be gone is made again at once. A silent holder is a bet, so that waits and is paced: see the
table in the document. The figures there (30 s, 1 MB/s) were chosen, not tuned. What was checked, in simulation:
ten outages of 18 s copy nothing; ten of 55 s copy the site's share once, or half as much again at most; the small
side of a cut copies nothing for a minute and then stops at half full.

On six real boxes, `go test ./lab/e2e/custody -v -objects 20000`, one run: one box wiped (about 10,000 copies) and at
the same time a tenth of another's files corrupted, with nobody reading. Exactly three good copies of everything after
**27 s**. After three boxes were killed in turn under publishes, nothing was left over after 54 s, most of it the wait
for tickets to end.

### A turn left to a box that could not take it

An independent check found that `TestABoxWhoseOnlyCoHoldersDie…` missed its 60 s in 6 runs of 200. Two of three holders die there. A trace of
every decision in one late run showed where the time went:

| seconds after the deaths | the survivor |
| --: | --- |
| 4 and 11 | misses one holder, and then the other |
| 25 | has a first copy made, after the grace of 20 s. With two copies, the grace is 30 s again. |
| 46 | sees that the second is due: silence is counted, and versions are reconsidered, in steps of about 3 s |
| 46 to 58 | **leaves the turn to the box that it has just recruited** |
| 61 | has the second copy made, after a question to the holders has waited for a dead one |

The recruit had first missed the dead at 36 s, so its own grace would have ended at 66. Turns assume that the holders have watched
for equally long, and a recruit has not. So a holder now leaves no turn to its own recruits.

Seconds until the floor is whole, in simulated time: the median and the worst of 1,000 runs, on six boxes in six sites.

| | two holders die | one dies, and one is wiped |
| --- | --: | --: |
| Before | 52.0, **62.5** | 49.6, **59.5** |
| Boxes named after the first three go last | 44.0, 50.5 | 49.6, **59.5** |
| **No turn is left to one's own recruit** | 44.0, 50.5 | 40.6, 47.6 |

The second needs no memory, but a wiped box keeps its old name, and is just as new to the watch. No run made a needless copy. Two deaths now take no longer than one,
whose worst is 50.5 s before and after. Keeping the grace at 20 s for the second copy was only reasoned about: it leaves the wasted turn
in place, and has the large side of a cut copy sooner.

## Under attack

- `go test ./lab/e2e/custody -v -run Crowd -crowd-sites 10 -crowd-boxes 5 -crowd-pause 2m`, one run: fifty real boxes
  all start with floor copies of the same 199 versions. Just after the first deletes, twelve are paused for two minutes
  and a site is cut off. The floor was whole each time that the network was frozen and counted (about twice a second),
  and 9,950 copies came down to exactly 597, 4 s after the pause ended.
- `go test ./internal/custody/repair -run Storms -storms 10000`: a wipe, an old disk or rot, and then 40 random crashes,
  pauses, cuts, moves, publishes and releases, with the floor checked at every delete. All 10,000 passed, after bugs 4
  and 5 below. The ledger there is a stand-in, and a seed fixes the faults but not the order of goroutines.
- Fuzzing found nothing: 55,894 messages from a hostile box, and 817,987 names and contents under `floor/`.

## Bugs that the tests found

None lost a version. Most left a surplus for ever.

1. **A stand-in never heard that the holder was back.** The two old holders knew of four copies and waited for the
   stand-in to go. It took hearsay only from a box that was itself news. Now any unknown name is checked.
2. **Both sides of a cut made a floor, and stayed at six copies.** To save probes, a box stopped watching a silent
   holder once it was replaced, "since it will speak up". Both sides did. Now a silent fellow is watched until it leaves
   the roster.
3. **A short silence hid a surplus.** A version settled at three while a fourth holder was restarting. It came back
   within the grace, the digests agreed, and nobody looked again. Found by cutting the power at each step of a move.
4. **The same with a holder that answered without vouching** at the moment when it was asked. Storm 285.
5. **A released version stayed on a disk.** A loss of power brought the unlinked file back, and a move that was asked
   for with an old record adopted it before the sweep could. Storm 201.
6. **Two outages of 18 s were taken for one long one.** A silent fellow was asked about every 5 s, and the 5 s
   between the outages could fall in the gap. It is now asked without a break at first.
7. **The half-full limit was overshot** (59% in the test), as many adoptions passed the check before any had reserved
   its bytes.
8. **A registrar that was behind the ledger** said yes to a registration and dropped it.
9. **"Am I the small side?" was wrong twice.** Counting silent boxes would take five dead boxes of nine for a cut, and
   so delay their repair. Counting sites, with the box's own among them, let a box with few fellows think itself on the
   large side: disks filled to 89%. It now counts other sites only.
10. **And a third time.** With the whole suite held to two cores, `TestWithTwoOfFiveVotersDead…` missed its 60 s. The
    cores were not to blame: the two dead boxes happened to be all the fellows that a third had, so it saw every other
    site silent, and tripled its grace while it held the *last* copy. `TestABoxWhoseOnlyFellowsDie…` makes that happen
    every time. Such a box now asks up to eight bystanders as well. Two cheaper signs were only reasoned about: idle
    connections aren't pinged, so they look well across a cut; and a fresh ledger says nothing when the voters are dead.
11. **A drain could finish under a publish.** It counted sealed copies, and not uploads that were still arriving. A slow
    upload then committed with the departed box as one of its three. A drain now ends by shutting the floor, which
    succeeds only with no copy and no stage (`TestADrainWaitsForAnUpload…`).

A wrong guess in a test: it expected moves to survive a loss of power on every box. An unlink isn't synced, so the first
holders' files came back, and first holders win a surplus. That costs a move and no safety, and a sync for each delete
didn't seem worth it.
