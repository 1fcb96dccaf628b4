# An audit trail, and tokens that expire

**The problem.** An independent check could not pass a security review: nothing said who had changed a bucket or a token, and a token lasted until somebody remembered it.

## Whose date ends a token

| option | result |
| --- | --- |
| The clock of the box that takes the request | Kept for reads, as for links. For a write it is not enough: a box may be paused between its check and its proposal. |
| The ledger's time alone | It moves at each tick, so a token would write for up to 10 s more. The simulated test fails so. |
| The leader revokes it when it is due | Not built. It adds a chore, and leaves the same gap, which grows with an election. |
| **The later of the ledger's time and the leader's date on the entry** | Chosen. A publish had that date already, and so gains no byte. Other requests with a token gain a field. |

A link ends no later than its signer's token, since a box in a cut could not learn of that end otherwise. An admin token that expires doesn't count as the last one, or a network could lock itself out by waiting.

## Where the trail is

The log is cut at snapshots, and a box's own log has only the orders that it took. So the trail is a table of the catalogue, written in the step that carries the order out.
It then follows every snapshot, backup and recovery with no code of its own. Every box must write the same row, so a row has the request's fields, and the words are made when it is read.

Two ways to spoil it were found while it was designed. A publisher could push the admins' orders out by 10,000 purges, so there are two trails. And an ordinary box may
propose its own drain with any token's ID, once a second, so the leader now keeps that ID only if it is of an observer that maintains the box.
