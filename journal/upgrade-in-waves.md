# Upgrading by one command

**The problem.** An upgrade needed a shell on every box, and half of them are behind NAT.

## Who takes a box back

A new program may crash before it has read a flag, so going back can't be its job.

| option | result |
| --- | --- |
| Replace the binary, and let systemd restart it | Not built. The unit can't write to `/usr`, a crash would loop for ever, and a container has no systemd. |
| `exec` the new one, and leave a watchdog child | Not built. A crash ends the main process, and systemd or a container then kills the watchdog too. |
| Try it as a child, and then `exec` it | Not built. Every box would restart twice. |
| **The installed program waits as the parent** | Chosen. The process that systemd knows never ends. At a later start there is no parent: the installed program checks the signature, and `exec`s. |

The two talk by one small file, which the child changes when it has been ready, with news from the leader, for 5 s, or just before it gives its disk a later format. The programs are among the credentials, since a box
that had lost its disk would otherwise return on a release that may be too old to follow the ledger.

That trial proved too short: [an independent check](audits/the-fleet.md) added ten minutes of probation.

A program that hung on probation was not taken back. It now writes a byte to its parent's pipe each second, once the box has answered for its health, and two minutes with none end it.
The pulse does not need the box to be well: a cut, or voters that are away, would then restart it and stop the upgrade. It can't show a hang of the riders' port alone.
A box that was restarted on probation had no parent, so a program that failed only at its second start was never taken back. It now has one until a start after its probation.

## Who chooses a wave

Boxes that each took a lease would need no conductor, but ordinary boxes may not write to the ledger, and 4,000 would contend. So the first steward writes each wave into the order, by a conditional
write, from the signed `Health` that [watching](watching.md) asks for. It keeps nothing else, so it can be upgraded, or killed, like any box.

"Never two of a site" does not keep every version readable: a wave of 200 sites could have all three holders of one. So a wave also has at most one holder of each copyset, counting the boxes that are silent or unwell.
In a small network that makes the waves much smaller than `--wave`.

Waves of 11 s outran a program that crashed after 25 s, so the first now runs alone for `--soak`. Ten minutes, the whole probation, was the other choice of default: it makes an upgrade of six boxes ten times as long.
A box that falls silent on the new program holds the next wave until it could have gone back. That is bounded for each wave, since among thousands some box is always silent.

## What was seen

Real boxes on crowded cores, with `--wave 20%`. A rider whose box fails it tries one site-mate.

| run | result |
| --- | --- |
| 30 boxes in 6 sites | 14 waves. None of 38,749 reads failed, and 234 went on to a site-mate. 306 of 309 publishes were acknowledged at one try, at boxes that were not passed over while they restarted. An earlier run: none of 36,889. |
| A stranger's signature, a crash, and a file that is no program | Each stopped at wave 1, and the box came back. |
| Two upgrades in a row and then a crash, signed by Debian's `minisign` | The box went back to the second. The waiting parent has about 45 MB resident. |
| The conductor killed for 20 s, as it named the first wave | **12 reads failed.** Its site-mate was in that wave, and restarted meanwhile. A box now waits while a site-mate has just fallen silent, and the same run then failed none of 15,734. |

**Not tried:** real systemd, a container, thousands of boxes, or a program of another format. A stadium of 150 boxes needs 150 waves, of about 11 s each.

## Behind NAT

    go test ./lab/e2e/waves -v -run 'TestOneCommand|TestAProgramThatCrashesOrIs' -sites 10 -boxes 3 -every-box -packets tuned -nat 0.7

In one run, with three trusted boxes and seven sites behind NAT, 30 boxes took 11 waves. None of 35,228 reads failed, and 147 went on to a site-mate. One of 310 publishes, each tried once, was not acknowledged.
A program that can't start, and one that is not signed, stopped at the first wave. systemd itself has not been run.
