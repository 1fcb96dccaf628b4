# A recovery takes the longest signed history, and then holds releases

## Which history

A recovery used to start from the one disk that the operator picked, and commit whatever that voter's Raft log had beyond its catalogue. Both halves went wrong.
An independent check lost two voters under load, and picked among three survivors that showed one position: 33 acknowledged publishes became 404s, though the other two had them.
And an uncommitted tail [brought back publishes whose bytes were gone](bugs/recovery-commits-a-publish-with-no-bytes.md).

| option | result |
| --- | --- |
| Merge the survivors' Raft logs | Not built. It keeps every doubt about which entries were committed, and an ordinary box has no such log. |
| Ask every box for its signed head, and drop the tail. Acknowledge as before. | The same check still lost 2 publishes, in one run: their commit was known only to the two that died. |
| That, and [acknowledge only what is signed on three disks](signed-acknowledgement.md) | **Chosen.** The check lost none. Asking nine boxes and fetching 2,100 entries took 0.6 s. |

The command connects with the stopped box's own certificate, and uses the ordinary poll and snapshot messages, so boxes of the release before answer it too, as one run on six of those showed.
To have the box do this at its next start would need no mesh in the command, but the operator would learn who was silent only after the epoch had begun.
A look with no `--force` runs the same code on a copy of the ledger, so it can't say one thing and do another.

A box that is too far behind needs a catalogue, and only a trusted box signs one. A hash of the catalogue in each tick would let an ordinary box's be checked, but it is work for every box
that grows with the catalogue, and was left out. So a recovery that is shown a signed head which it can't reach stops, and says so. `--give-up` overrides that, or a stolen box could
show a head, give no entries, and bar every recovery. A backup closes the gap if the box's log reaches back to it.

"Longest" is among histories that continue this disk's, or are of a later epoch. Between two branches of one epoch, length says nothing of which the operator wants.

Wrong guesses:

- Sources were first taken furthest first. An ordinary box's log may go on only from a trusted box's snapshot, so trusted boxes now come first.
- The first question was a poll from an impossibly high position. A box takes that as a hint that it is behind.
- The command must dial as the box does, or it would cross a cut that the box can't. So a box notes its `--proxy` among its credentials.

## Holding releases

The history that is kept may lack the order that lifted a rule.

| option | result |
| --- | --- |
| Release as usual, and keep the files for 30 days if that was within an hour of a cold start | What there was. The versions were still gone, and it [bred](bugs/recovery-fills-the-disks-of-a-stream.md) [bugs](bugs/power-cut-ends-demand-copies.md). |
| Hold the rules for an hour | A timer still deletes, if the operator is busy. |
| Hold them until the operator confirms | **Chosen.** One setting, written with the epoch's first entries, and four places that read it. |

It costs disk: a stream under an expiry fills its boxes until the confirmation. `status` says so at once, and an alert after an hour.
Before the format entry, only the leader's rules and expiries heed the hold, since quotas and deadlines are part of what an entry does.
