# Voters, and disks that go back in time

## The problem

Raft assumes that what a member has fsynced stays fsynced. Our boxes get their disks wiped, or restored from a backup,
and can't tell the second from an ordinary restart. Three voters of five save a record; one comes back on an old disk;
it and the two that never heard are a majority, and elect a leader without the record. Such a voter may also vote twice
in a term, or help a deposed leader to commit.

## Options

Only the last was built. The others were reasoned about.

| option | why not |
| --- | --- |
| Keep a counter beside the credentials, to recognise an old disk. | A second fsync on every append, and a restored machine image rolls both back. |
| A new Raft identity at every start, always. | Safe, but after a power cut nobody is a member any more. Starting a new group from the old logs would be a consensus protocol of our own. |
| Keep the identity and always compare logs. | The leader's record of the voter's log is then wrong, so every restart must force an election. |
| **A new identity while there is a leader; compare logs when there is none.** | Chosen at first. The first half was too slow, and has [been replaced](#taking-a-seat-back). |

We took etcd's library over HashiCorp's because it does no I/O. The gate is a filter on two kinds of message, and the
whole thing runs under `synctest`.

## How it works

A seat's ID is a random number that the *running process* offers, so no disk can hold a seat that was made after the
process started. At first, a leader that found a seat's box answering without it removed the seat, and recruited again.
Now that happens only to a box that stays away for 8 s.

With no leader, a restarted voter asks everyone. Among a majority plus one, leaving out the one bad disk still leaves a
majority, so the best log that they show covers everything committed. The voter then supports no candidate with a worse
log. It also skips 256 to 511 terms past the highest that it heard of. Its last run may have voted in a term that only
the candidate knows of. With pre-votes, a candidate gets one term ahead of the rest, rarely more, so this is a wide
margin and not a proof.

The catalogue doubles as Raft's snapshot. Any box has one already, so a new voter starts its log at its own position,
and Raft's snapshot message carries no data.

A replacement catches up as a learner; then the dead seat goes; then the learner is promoted. Promoting first would pass
through six voters, and need four alive.

## Do the tests notice?

`go test ./internal/ledger -run 'OldOrEmpty|Storm' -storms 24`, with one rule broken at a time:

| broken | result |
| --- | --- |
| Compare with a bare majority. | All four old-disk scenarios fail: three voters commit without an acknowledged record. |
| No floor on candidates' logs. | One scenario of eight fails in that run. It depends on who campaigns first. |
| No skipping of terms. | **Nothing fails.** It needs a leader whose clock stops, which the simulated pause doesn't give. It now has a unit test, but no scenario. |

The storm caught none of the three, so the scripted scenarios are what guard this invariant.
`TestAClearanceAlwaysCoversWhatWasCommitted` tries every combination of who saved, who answers and which disk is bad.

## Bugs that the storm found

`TestStorm` publishes, with and without conditions, through kills, pauses, one-way cuts and old disks. It checks that no
two boxes ever apply different records at a version, that nothing acknowledged is lost, and (with porcupine) that each
name's history is linearizable. The first 16 seeds passed. Of 400, 13 failed, and after two fixes 1 of 600. Every
failure was a network that never elected a leader again. None was a wrong answer.

1. **A learner believed in a dead leader for ever.** A voter forgets its leader when it campaigns, and a learner never
   campaigns. It kept telling restarted voters that there was a leader, and they kept waiting for new seats. Now any
   seat forgets a leader that has been silent for 2.5 s.
2. **Two empty disks among four voters.** The other two can't elect anyone to reseat them. Yet every majority of three
   included one of those two, so once all four have answered an empty box may take its old seat back, on the usual
   terms. The same runs showed that an empty box reported nothing amiss while it had no seat; it now says what it waits
   for.
3. **A learner with the longest log.** The floor was the best log of *anyone* who answered, and a learner can't stand
   for election. This one was deduced from the final state, as eight more runs of the seed didn't repeat it: the order
   of goroutines isn't seeded. Now only voters' logs raise the floor.

After that 1,200 seeds passed. Then, after a change of timers, 1 of 600 failed again: five voters, all taking part, and
no leader. It didn't repeat in 25 runs. Reading the code gave two possible causes, and both were fixed:

4. **A voter that missed its own promotion.** It had the longest log, so the restarted voters would support nobody else.
   But Raft had never told it that its promotion was committed, so it didn't stand. It did know, through following. Now
   a seat with no leader restarts Raft from the replica when that has a later council.
   `TestAVoterThatMissedItsOwnPromotionStillStands` stages this: without the fix no leader comes in 15 s, ten times of
   ten; with it, one came in 9 to 10 s. The test had first asked for a publish within about 7 s, and had been loosened
   to 15 s to pass. An independent check put the 7 s back (ten failures of ten) and fixed the causes. The seat waited
   2.5 s to forget the leader and only then began its 3 s of patience; both now count from the leader's last word. And
   it sat out an election timeout before a first try that could only teach it the others' terms; it now makes that try
   at once. The publish is acknowledged after 4.4 to 5.4 s, in 200 runs of 200.
5. **Comparing again skipped terms again.** A voter whose floor no candidate reached started over every 5 s, in a higher
   term, so several of them could keep unseating every candidate. This was never shown to happen. The floor is now
   reviewed while Raft goes on running.

With both, two runs of `-storms 900` got through about 870 seeds each, with no failure, before their time was up. At one
failure in 600 or fewer, that is evidence and not proof.

## Taking a seat back

[An audit](audits/earlier-audits.md#the-failure) lost three voters' disks minutes apart, and the network never had a leader
again. A leader had been in office for 1.6 s between the second loss and the third. Its log shows where the time went:
1.44 s before it suspected the silent seats, and then one change of members after another, three for each seat. It had
proposed two of the six, both removals.

| option | |
| --- | --- |
| Keep `/readyz` at 503 until the box is seated. | Built first, and kept. It warns, and survives nothing more. |
| The same changes of members, sooner. | Reasoned about. Still six commits in a row for two seats, through a council of four or three that a leader's death can leave behind. |
| Swap the seats in one joint change. | Reasoned about. Two commits, but the joint council needs a majority of the *old* seats, two of which are gone for good. |
| Take the old seat back once caught up with a box that says it leads. | Unsafe. That leader may have been deposed, with this very box's vote. |
| **Take it back once the others have committed an entry that was made after the start.** | Chosen. |

That entry is the *barrier*: the box announces itself, through the ordinary write path, while it stays out of Raft. It
follows the ledger until it has the entry, throws its old Raft log away, and sits down with the catalogue as its log.

**Why that is safe.** Call the barrier B. The box's earlier run never saw B, so a majority has it *without* this box.
What could the box have forgotten?

- *An entry that it acknowledged.* That entry was made before B. So it is either before B in the committed log, where
  the box now has it, or it conflicts with that log and can never be committed. No leader of a later term than B's can
  have made it, by the next point. And the leader's memory of how far the box had got is below B, so it is true again.
- *A vote.* Its candidate asked before B existed. If that was for a later term than B's, the candidate needs one of B's
  majority. One that voted first would have refused B, and one that took B first refuses a log without it. So that
  candidate never wins, and voting again in its term can't make two leaders. If it was for B's term or an earlier one, a
  second vote would need a candidate of that term whose log is as good as B, and there is none.
- *Others forget too.* One of B's majority that loses its disk comes back past a later barrier, and so with B. The
  argument doesn't count bad disks; only the comparison of logs, with no leader, does.

The second point takes it that B was committed in its own term. That is so, because only the leader that appended an
entry gives a receipt for it, and only while it is still in office.
[An independent check](audits/earlier-audits.md#a-review-of-the-later-changes) played the rule against Raft itself.

It needs no skipped terms and no clock. It does assume that the earlier run has ended, which the lock on the credentials
sees to on one machine. A second machine with the same credentials would break it, where new seats would not have.

`go test ./internal/ledger -run AMomentWithALeader -v` loses two disks with no leader, and times from the next election
until both boxes vote, with 5 to 80 ms between sites. It then kills and wipes that leader. Over eight seeds it took
**3.1 to 4.2 s before, and 0.17 to 0.30 s now.** The leader also no longer questions silent seats, which had cost each
of its rounds a second whenever a voter was paused.

`TestADeposedLeaderCannotSeatAVoterThatLostItsDisk` stages the unsafe option. `TestStormOfLostDisks` loses disks 42
times a seed, two at once in half of them, amid cuts, and goes on the instant that the last are seated. It has the same
checks as `TestStorm`, and 100 seeds of each passed (`-run TestStorm -storms 100`).

`TestAVoterThatMissedItsOwnPromotionStillStands` had used a restart to bring about a promotion. It now removes the box
and enrols it again. Its limits and checks are as they were.

**What is left.** Three disks lost with no leader at all in between still need `tidewater recover`, and must: the three
may have been the only ones with the newest record.

## Times

In simulated time, with 20 ms between sites (`go test ./internal/ledger -v`): a publish made as the leader is killed or
paused took 1.2 to 2.0 s. Two dead voters were replaced after 10.2 s. A restarted voter had a new seat after 2.4 s, with
no election; it now has its own back after 40 ms.

## What an idle leader costs

With Raft's heartbeat every 400 ms and a probe for freshness every second, an idle leader used 0.85% of a core, the
other voters 0.41 to 0.51% and other boxes 0.14 to 0.22% (whole processes, `tidewater dev --sites 7 --boxes 2 --empty`,
20 s of `schedstat`, on a busy machine). A probe is a heartbeat too, so Raft's own now comes once a second, between two
probes. That gave 0.72% for the leader and 0.44 to 0.51% for the other voters, against 0.20 to 0.27% for the rest: less
of a gain than we expected, and **the leader still misses the 0.5% that we allow an idle box**. Going further would mean
slower elections.

## On real processes

`go test ./lab/e2e -run 'OldDiskCannot|OperatorRecovers'` plays the old leader's disk, and a forced recovery. Both
passed at the first attempt. With the fourth voter back, publishing resumed in 3.8 s.
