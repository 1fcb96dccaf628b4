# Three to five voters

## The problem

Five known bugs came of [taking every start for an old disk](ledger-voters.md), and of letting one voter be a network. An early backup of the first box led alone.
An only voter that lost its disk, or one of two that lost its certificate, stopped publishing. So did a restart beside two dead voters, and one full disk among three.
[The design](../docs/design/voters.md) has what was built. The rivals below were reasoned about, unless it says that one was tried.

## How a network begins

| option | verdict |
| --- | --- |
| The only voter waits for a witness in another site. | The former rule. It fails if the witness is as old. It is kept, in 12 lines, for networks that an earlier release left with one voter. |
| No ledger until three boxes have met. | Joining, the date and `status` all need one. |
| Seats grow one at a time, and the leader moves to a term of a new lineage when the third sits. | A backup still has the first box's seat, so Raft would need guards against its own members. |
| **One voter until two more follow it, and then one entry with three new seats and the identity.** | Chosen. No backup has a seat, and Raft is untouched. |

If all three stop just after that entry, two have seats and no files. They may start blank once all have answered and none has a later entry.

A backup that has led alone has to give way. **Tried first:** it deleted its ledger and started again, as a lone founder did. Two boxes that had followed
it gave its history straight back, and it led again, for as long as the test watched. Now a snapshot replaces it, as after a recovery, and the deleting and the restart are gone.

A recovered ledger keeps its identity, so its only voter's heads do count. It therefore leads only at the start that follows the recovery, by its note, or on an operator's word.

**Cost.** Three trusted boxes, where one would do. A drain can't leave fewer. A first box says 200 at `/readyz` while it refuses reads, since scripts wait for that before they start
the second. So it must still tell whether its credentials are a copy of what `init` wrote, and says 503 if so. A copy from after its first start and before its third box can't tell.

## Dead voters

A voter that is silent for 8 s loses its seat with no spare, down to three. With two of five dead for 15 s, each of the other three was restarted in turn, on real boxes.
Publishing had stopped at the first. It now goes on after each, and all five seats come back.

## The note

| what is noted | verdict |
| --- | --- |
| Term, vote and last index, which must be equal. | A kill between a sync and its note leaves the file ahead, and under load that is common. |
| The same, and the file may be ahead. | A log's end can go back when a leader overwrites it, so an earlier copy can be "ahead". |
| **A number drawn whenever the file is written afresh, and its synced size.** | Chosen. Every start writes it afresh, and otherwise it only grows. Rot shows too. |

It is in `/dev/shm`, which needs no setting under systemd or `dev`. A container's is new at each start, which is safe. A note costs 7 to 8 µs for each sync
(`go test ./internal/ledger/voting -run XXX -bench Note`, three runs on four shared cores). With two of five dead and a third restarted at once, publishing had stopped for
the 45 s that it was watched. The whole case now takes 8 s.

A note is wrong if the box has run on another machine meanwhile. So a noted voter first gives the others 0.7 s to commit without it, which needs no trust in its disk.

## Lending a log

A restarted voter used to support no log that was worse than the best it was shown, and after 6 s lowered that bound if it could. Now it copies that log before it sits, and
Raft's own rule does the rest. The bound and its review are gone. A log that can't be had counts as a silent voter.

**As first built, it could fork.** The copy came with no commit index, so a voter that copied two changes of seats [stood by the seats before both](bugs/copied-log-elects-by-old-seats.md).
An independent check found that. The storms and 380 seeds of the simulation had not.

An earlier build can't lend. With two voters nobody needs to, since each has a veto. With three, if all stop during an upgrade and one that is not yet upgraded has the best log, the upgraded ones wait for it to be.

## Certificates

Keeping each in the roster would put about 500 bytes a box in every catalogue, and an entry in the log for each renewal. A certificate says only what the roster has already, and
any trusted box renews one with no leader. So a box that proves a member's key is simply certified again.

## Size

Outside tests, these changes added about 1,360 lines of Go and removed 510. The largest parts are the seat's own format with its reader for the former one, and the getting back of a certificate.

## The details, as built in 0.4.0

| what happens | what follows |
| --- | --- |
| The leader is told to stop, or its disk alone is slow, or commits take over 2 s for 30 s. | It hands over to a voter that would be quicker. |
| Among 16 sites or more, a voter takes many uploads. | It gives its seat to a steward that takes far fewer. |
| The leader dies, pauses or is cut off. | Another is elected, usually in 0.5 to 2.5 s, or up to three times that in an overload. Writes wait up to 12 s for that. |
| A voter is silent for 8 s, or its disk hangs. | A spare takes its seat. With no spare the voters shrink, down to three. |
| One of five is silent, and the change would let one site's loss stop the ledger. | It keeps its seat for 2 minutes. |
| Most voters are gone. | Writes get 503 within about 4 s. See [recovery](../docs/guides/recovery.md). |

Meanwhile a recovered ledger serves reads. A new one answers 503, but its `/readyz` says 200, unless the first box's credentials are a copy of what `init` wrote. An earlier backup of the first box can sign nothing that counts once the three sit.

A network that 0.1.0 left with one or two voters goes on as it did, with the alert `TidewaterTooFewVoters`.
