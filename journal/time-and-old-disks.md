# Whose clock counts, and how a box knows that its disk is old

An attack from outside, on `5201550`, lost data through a wrong clock, and got wrong answers from restored boxes.
Each fault was first repeated on real processes, by the test that now guards against it:

    go test ./lab/e2e/clocks
    go test ./lab/e2e -run 'OldDiskAnswers|EarliestCredentials'

| fault | what the test saw before the fix |
| --- | --- |
| Under `--days 30`, a publish through a box in 1970, or a leader two years ahead | The version before was released at the next sweep. |
| An expired `--trusted` invitation, shown to a box in 1970 | The guest got the authority's key, from one of three voters and from an only voter. |
| A box restarted two years ahead | An ordinary one exited. A trusted one was ready, and heard of no new version. |
| An old disk, behind a cut | 200 for a name that the box had seen deleted. |
| The first box's earliest credentials, on an empty disk | 404 for a published name. |

Go reads the clock without the C library, and Linux has no namespace for the wall clock. So these tests, and the fault
check, build the program with an [overlay](../lab/harness/clock.go) that shifts `time.Now`. The product has no switch.

## Time

The options were reasoned about, and only the last was built.

| retention goes by | |
| --- | --- |
| the median of the voters' wall clocks | Voters often share a time server, which is then one clock. |
| the count of ticks | That is the leader's monotonic clock alone, and each tick is a little over 10 s, so a month would run long. |
| what a majority of monotonic clocks have seen pass | Chosen. An outage makes retention late, which costs only disk. |

Invitations and certificates name dates, so the tick carries a date too. A box that is two years ahead must not judge
its peers' certificates by its own clock, or it never hears the ledger that would correct it. It uses the last date that
it heard, which can only be too early. An only voter is its own majority, so an invitation also says when it was made.

My first version kept a date as recent through ticks at which the voters could not agree. Seed 68 of the simulation,
with `-chains`, then had a restarted box 37 s behind and sure of itself. Now such a tick makes the date a lower bound
again.

A trusted box at first renewed its own certificate by its own clock until it had heard the date, so one that started two
years ahead got two years more. The reason was a box that has been off for months, which is turned away before it can
hear anything. But being turned away is itself the voters' word that the certificate's last day has passed, so it now
renews from that day.

## Old disks

The credentials lie on another disk, so the box records its position there. The difficulty is a cut of power: the log is
not synced at each entry, so a record that ran ahead of it would make a whole site refuse after an ordinary outage.
Syncing both at each entry would put two fsyncs on every hop of every publish. A record that lags by some seconds misses
the commonest test, a kill just after a deletion. So there are two numbers: one that is exact, and counts until the
kernel restarts, and one that is synced every 5 s.

A voter does not wait for its *replica* to reach the record before it votes, only for some voter's *log* to. Otherwise
two voters could wait for ever for an entry that needs their votes to be known as committed.

The judge [had been loosened](audits/closing-audit.md#the-judge-asked-for-the-impossible) for this case. It now has a
[rule of its own](../lab/faults/judge/lost.go), under which that record's answers are violations again. In return it
allows a refusal that gives this reason, until the box has had 10 s in reach of a majority.

A founder can't tell its first start from a restored copy's. Tying the right to found to the very file that `init` wrote
would break `init` on one machine and `serve` on another. So it founds, says nothing of any name until a second box
joins, and gives way on meeting one that it never enrolled: 1.4 to 1.6 s after the heal, in four runs.

That left it ready while alone, since that is what a script waits for before it joins the second box. Never being ready
alone would hang such scripts, and a time limit after `init` would only move the fault. So the file that `init` wrote
decides the smaller matter: a copy may found, but is not ready, and confirms no write, until it has met another box.

## A year under a rule

`go test ./internal/ledger -run Year -v` gives one replica 365 days of ten publishes, with large headers, and five
deletions, with the leader's own sweep but no network. A new box's start costs one snapshot.

| day | records | snapshot, bytes | ledger's files, bytes |
| --- | --: | --: | --: |
| 180 | 90 | 848,683 | 17,422,395 |
| 362 | 90 | 848,684 | 17,670,525 |

Nearly all of the files is the log, which is trimmed 2 MB at a time. With eight times the names, which was too slow to
keep, the records stayed at 720 and the files went from 18.7 to 19.8 MB.

## The simulation

Every run now has one wrong wall clock at a time, jumping between boxes, under a rule of one day. 1,500 seeds from 1000
passed. The planted bugs `trust-the-leaders-clock`, `trust-the-fastest-clock` and `answer-from-an-old-disk` were caught
by seeds 5, 0 and 16.

Seeds with `-chains` often did not repeat, because they reached the memory limit and the collector ran by real time.

| `go run ./lab/sim/soak -chains -twice` | seeds that differed | largest process |
| --- | --- | --- |
| with the limit of 2 GB | 8 of 40 | |
| collecting every 15 simulated seconds | 57 of 60 | 1.3 GB |
| the same, with the scavenger off | 3 of 200 | 1.2 GB |
| the same, but only above 1.5 GB | 2 of 200 | 2.6 GB |
| never collecting (chosen, as the simplest) | 1 of 200 | 5.0 GB |

I did not find the cause of the last one. Without `-chains`, 100 of 100 repeated.

## The details, as built in 0.4.0

A box records how far its ledger has got in `progress`, among its credentials, on another disk. If it starts with less, its disk is old or
was lost. It then answers 503, and doesn't vote, until it has caught up that far. An entry is shown only once both disks have synced it.
A note in `/dev/shm` shows a disk that was put back together with its credentials. After a reboot, the birth time of `progress` shows a copy of it, on Linux, and that box waits for a leader.

Voters that are all put back agree with each other, but other boxes hold signed heads of what was committed since. A voter that starts with no leader asks six of them, and a log that lacks such a head gets no vote.
If a leader has already gone on without it, the leader commits [an alarm](../docs/guides/recovery.md#two-ledgers).

Each box carries the date on by the kernel's uptime, and uses its own clock only while that agrees to within 30 s. A signature that may have expired gets 503.

At each tick, every box works out from its own catalogue [what has fallen due](expiry-by-tick.md), so expiry needs no entry for each version.
Nothing falls due during a fork's alarm, an unconfirmed recovery or an unfinished upgrade.
