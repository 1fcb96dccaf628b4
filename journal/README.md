# Journal

One entry for each design decision: the problem, what was tried with its figures, what failed, and why we chose what we did.

**The baseline is `d60818b3d47aaef925ea24aed14aef18b4a4468b`**: the first commit at which a whole network passed its scenarios on
real processes. Later versions are measured against it in [docs/BENCHMARKS.md](../docs/BENCHMARKS.md). It already had scent, pacing and a first form of
copies ahead of demand; what each of those is worth is in its own entry.

## The main job: a short wait while demand moves
- [second-day](second-day.md): one forecast, a cost that follows the p99, and the next range. It replaces the rules of the next four entries
- [fetch-machine](fetch-machine.md): a read as one request and a stream of chunks
- [family](family.md): where the idea comes from, and why its three rules alone lose to a cache
- [rules](rules.md): one currency for clone, migrate and dissolve; against a central planner
- [nearest-copy](nearest-copy.md): scent, and a shortcut past the lead
- [ahead-of-demand](ahead-of-demand.md): a learned forecast, and one price across the network
- [flash-crowd](flash-crowd.md): a narrow tree for each chunk
- [pacing](pacing.md): keeping bulk out of the way; hedges that fed on themselves
- [thin-uplinks](thin-uplinks.md): each slow read taken apart; a toll on thin sources
- [another-town](another-town.md): workloads from a second generator, and the bytes that they showed to be overspent or unspent
- [choked-uplinks](choked-uplinks.md): a collapse when readers fill a link, which no earlier workload did
- [cpu](cpu.md): why a read costs more than nginx's, and what was saved
- [overload](overload.md): a collapse when boxes are short of CPU, and what they do now
- [earlier-benchmarks](earlier-benchmarks.md): runs at 48 and 120 boxes, and those that collapsed
- [mesh](mesh.md): warm connections
- [lanes](lanes.md): several TCP connections or QUIC, on links that lose packets
- [http-door](http-door.md), [express-lane](express-lane.md): the cost of a hit

## The promises
- [time-and-old-disks](time-and-old-disks.md): whose clock counts, and how a box knows that its disk is old
- [ledger-voters](ledger-voters.md), [ledger-following](ledger-following.md), [ledger-catalogue](ledger-catalogue.md)
- [custody](custody.md), [custody-trios](custody-trios.md), [publish-chain](publish-chain.md)
- [abandoned-uploads](abandoned-uploads.md), [lost-and-hidden-floors](lost-and-hidden-floors.md): bytes that stayed too long, and copies that nobody knew of
- [catalogue-rot](catalogue-rot.md): rows that are sound, and still wrong
- [strangers](strangers.md): one rule against clients who hold a box up, and writers who leave early
- [never-backwards](never-backwards.md), [reading-through-a-cut](reading-through-a-cut.md)
- [after-a-heal](after-a-heal.md): a box that was late and not cut off; a wrong guess; and silence with a date
- [old-or-wait](old-or-wait.md): seven rules become one pure decision; a clock that stops; one search at every size
- [trust](trust.md)
- [even-floor](even-floor.md): a like share of disks that differ a hundredfold, in few trios
- [slow-holders](slow-holders.md): publishes and repairs go round lossy boxes
- [sick-disks](sick-disks.md): errors of every kind, and full and read-only file systems

## Checking it
- [real-processes](real-processes.md), [fault-check](fault-check.md), [simulation](simulation.md), [power-loss](power-loss.md), [systemd](systemd.md)
- [closing-audit](closing-audit.md): the last check of every promise, which failed twice and then passed, and what it found
- [earlier-audits](earlier-audits.md): the six checks before it, three of which failed, and what became of their bugs
- [last-look](last-look.md): a move that looked like a dip, and a check that can miss neither
- [lab](lab.md), [relay](relay.md), [packet-links](packet-links.md), [workloads](workloads.md), [two days](two-days.md), [peers](peers.md)

## The rest
- [changed-tests](changed-tests.md): an independent check that tests which were changed are as strict as before
- [scale](scale.md): the climb to 4,000 boxes, and the two runs that failed
- [releases](releases.md): a folder in one step, and back; [compression](compression.md): once, on the way in
- [release](release.md): the package, the image and the clients' modules; [upgrading](upgrading.md): old and new boxes in one network
- [steering](steering.md): how a rider finds a box that is ready
- [private-buckets](private-buckets.md), [live-video](live-video.md), [origins](origins.md): signed links; expiry and ffmpeg; an old server behind a bucket
- [services](services.md), [s3](s3.md), [console](console.md)
