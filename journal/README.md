# Journal

Why Tidewater is as it is. Each entry has a problem, what was tried with its figures, what failed, and the choice. An
entry describes the code of its own day, in the words of that day; [the documents](../docs/README.md) describe the
present.

## The ten decisions that matter most

1. **[Copies for safety and copies for speed are kept apart](family.md),** over one set of replicas that migrate, clone
   and dissolve. That lets placement be bold. In a model, those three rules alone had a p99 of 63–71 ms, and cache tiers
   57–61; finding the nearest copy and fetching ahead gave 12–14.
2. **[One learned forecast ranks every copy, and the next range is fetched early](second-day.md),** over a fading count,
   LRU, TinyLFU and GDSF. On a modelled weekday the p99 was 4.0 ms, against 26.5 for the fading count and 24.1 without
   the next range. GDSF tied there, and lost on tight disks, 14.0 to 4.0.
3. **[A holder steps back, counts three others, and only then deletes](custody.md),** over counting first, leases or the
   ledger's leave. Spin broke four weaker rules within 12 steps, and found no error in this one's 3,147,271 states.
4. **[Every box has the whole catalogue, fed by one waiting poll](ledger-following.md),** over gossip or 4,000 Raft
   learners, so a read never asks which version to serve. In simulation a publish reached 150 boxes in 50 ms at p99.
5. **[Every restarted voter is taken to have an old disk](ledger-voters.md),** and gets its seat back past a new entry,
   over trusting the disk or changing members. Two lost disks are made good in 0.17 to 0.30 s, where it took 3.1 to 4.2.
6. **[Several TCP connections for each pair of boxes](lanes.md),** over one, or QUIC. At 0.5% loss the p99 wait was
   134 ms, against 248 for a pool of HTTP connections; by QUIC, 375 reads of 393 timed out.
7. **[One pure decision on which version to serve, on a clock that stops](old-or-wait.md),** over seven rules and six
   ways to tell that a peer is dead. The same bug had been found three times. The code is longer, not shorter.
8. **[Fetching is one state machine, and a chunk is a one-way message](fetch-machine.md),** over a call and goroutines
   for each chunk. A cold read of 256 KB had been 11 to 16 calls and some 40 goroutines, testable only on a network.
9. **[A flash crowd spreads down a narrow tree for each chunk](flash-crowd.md),** over a wide tree, or none. Forty sites
   had a 50 MB clip in 6.1 to 7.6 s, against 9.8 to 14.5 for those, and 39.4 for nginx.
10. **[Floor copies go to copysets on a ring weighted by disk](even-floor.md),** over equal shares or the three emptiest
    boxes. Beside three large depots the fullest disk was at 36% and not 100%; and 400 uneven boxes made 1,280 copysets,
    where the emptiest made 67,753.

## The other entries

Three folders can wait until you need them: [bugs](bugs/README.md) has a short file for each bug, [replaced](replaced/README.md) the entries
whose mechanisms have gone, and [audits](audits/README.md) the independent checks of each build. Here, **Replaced** marks an entry that is partly out of date.

### Placement

- [standing-orders](standing-orders.md): live bytes travel while they are being saved
- [first-fill](first-fill.md): what an empty disk should fetch, and what that costs
- [steps](steps.md): learning which name lies next to which
- [full-disks-and-finishes](full-disks-and-finishes.md): three regressions traced; a price for a request; starts that share lanes
- [trains-and-tiles](trains-and-tiles.md): harder days; a clip follows its train; what each byte ahead of demand buys

### Reading

- [transfers](transfers.md): a miss under its own lock, calling off, and what one message for an answer would cost
- [small-objects](small-objects.md): small objects in memory, and which reads must wait for a sync
- [the-door-again](the-door-again.md): a flat profile, and wake-ups that cost less than was thought
- [pools](pools.md): turns and places, in place of a gate that had to sense an overload
- [lateness-stays-put](lateness-stays-put.md): a starved box takes neither its site nor the leader with it
- [standing](standing.md): a box is behind until it has caught up
- [s3-ranges-in-a-cut](s3-ranges-in-a-cut.md): which ranges an older version may stand in for
- [front-door](front-door.md): one exchange, our own HTTP/2, and room that follows memory
- [http3](http3.md): early data at any box, the fence of a client that no kernel speaks for, and memory that quic-go doesn't report
- [last-hop](last-hop.md): riders' sockets, idle connections without goroutines, and a line served from both ends
- [one-resolution](one-resolution.md): one view for each request, and signed excerpts in place of loans
- [what-the-second-run-broke](what-the-second-run-broke.md): three broken promises among 4,000 boxes, and why a holder on a thin link gives a copyset up
- [what-a-box-was-told](what-a-box-was-told.md): a late box syncs the excerpts that have news, and never goes back from them
- [cost-of-a-read](cost-of-a-read.md): ready answers, the memory cache, and the distance to the roofline
- [fewer-messages](fewer-messages.md): unread orders, pushed batches, and dials that nobody awaits
- [quiet-box](quiet-box.md): the CPU of a box with few readers
- [restarts-and-reads](restarts-and-reads.md): an order as one more source, and ports that open late
- [express-lane](express-lane.md): a hit at about nginx's rate. **Replaced** by front-door.
- [http-door](http-door.md): the HTTP frontend's costs and traps. **Replaced** for plain reads by express-lane.
- [cpu](cpu.md): why a read costs more than nginx's, and what was saved
- [one-thread](one-thread.md): threads that follow the load, and why a read still takes four fifths of the CPU
- [packs](packs.md): demand copies in one file
- [buffers-and-timers](buffers-and-timers.md): a quarter of the garbage, and far less CPU saved than the profile promised
- [cheaper-misses](cheaper-misses.md): where the slowest reads' time goes; three ways to shorten the distance, and why none was kept
- [pacing](pacing.md): keeping bulk out of the way; hedges that fed on themselves
- [bounded-cookie](bounded-cookie.md): notes that nothing can lower, seals, and no memory at the box
- [never-backwards](never-backwards.md): the cookie and the `ETag` that keep a client from an older version. **Replaced** in part by bounded-cookie.
- [doors](doors.md): what leaked by host names, listings, two parsers, DNS and a wrong clock
- [strangers](strangers.md): one rule against clients who hold a box up, and writers who leave early
- [publish-flood](publish-flood.md): telling a burst of publishes from an overload
- [after-an-overload](after-an-overload.md): held reads that outlasted a flood, and refusals that kept a box from the ledger
- [lateness](lateness.md): one queue for held reads, and one budget for background work
- [overload](overload.md): a collapse when boxes are short of CPU. **Replaced** in part by decision 7.

### Keeping what was published

- [deletions](deletions.md): every place that deletes a file or a ledger, and its proof
- [copysets](copysets.md): a repair is one entry for each set
- [catalogue-store](catalogue-store.md): hashed segments, against Pebble and bbolt
- [catalogue-snapshots](catalogue-snapshots.md): readers that wait for no change
- [expected-demand](expected-demand.md): leases in placement, in place of a fourth repair loop
- [where-the-time-goes](where-the-time-goes.md): 4,000 boxes, machine by machine
- [a-starved-box](a-starved-box.md): the loops by which a box that is short of CPU tipped over, and a race for the first kept copy
- [inheriting-a-wait](inheriting-a-wait.md): why starved boxes refused reads, and healthy ones waited for them and for thin links
- [convoy](convoy.md): why a box that was short of CPU stayed stuck
- [expiry-by-tick](expiry-by-tick.md), [floor-at-size](floor-at-size.md): one compact entry for a publish; a million copies on a box
- [handing-over](handing-over.md), [its runs](handing-over-runs.md): a slow or stopping leader gives way, and a dead one is replaced at once
- [stewards](stewards.md): trusted boxes with no seat do the work that grows with the network
- [format-entry](format-entry.md): how the rules for entries can change, and why no older box may see that entry
- [retiring-format-4](retiring-format-4.md): one gate in place of each package's tests of the format, and a migration that needs a majority
- [cost-of-format-4](cost-of-format-4.md): 12 ms more for a publish, nothing for a read, and more code
- [delete-only-on-proof](delete-only-on-proof.md): signed intents and `lost+found`, in place of timers
- [signed-acknowledgement](signed-acknowledgement.md): a signed head on three disks, and what that costs a publish
- [trash](trash.md): one rule for deleting what a rule erased
- [keepers](keepers.md): two copies where no thief can reach
- [recovery](recovery.md), [backup](backup.md): the longest signed history in reach; increments, and their times
- [three-to-five-voters](three-to-five-voters.md): forming, shrinking, a note for one boot, and lent logs
- [fork-alarm](fork-alarm.md): proof of a fork stops new versions, and not the voters
- [announcements](announcements.md): eight ways in which a box missed an unnamed copy or made too many, and an exchange that remembers nothing
- [named-holders](named-holders.md): the ledger says where every floor copy is, and a claim counts for nothing. **Replaced** by copysets.
- [publish-chain](publish-chain.md): a large upload crosses its uplink once
- [three-syncs](three-syncs.md): one log for small copies, entries that are passed on before their sync, and spread expiries
- [slow-holders](slow-holders.md): publishes and repairs go round lossy boxes
- [sick-disks](sick-disks.md): errors of every kind, and full and read-only file systems
- [abandoned-uploads](abandoned-uploads.md): bytes that stayed too long
- [ledger-catalogue](ledger-catalogue.md): 200,000 records on every box. **Replaced** by catalogue-store.
- [catalogue-rot](catalogue-rot.md): rows that are sound, and still wrong
- [restarts-and-heals](restarts-and-heals.md): held reads that passed for a flood, a start that read the catalogue three times, and a flush that set the peak of memory
- [date-through-a-restart](date-through-a-restart.md): good links refused after a restart, and a clock that nobody can set
- [time-and-old-disks](time-and-old-disks.md): whose clock counts, and how a box knows that its disk is old

### Between boxes

- [slow-boxes](slow-boxes.md): one service time for each peer, and outliers lose their roles
- [nat](nat.md): homes, dialling back and splices, and why no holes are punched
- [metered-sites](metered-sites.md): a venue that pays only for its own readers
- [work-that-grows](work-that-grows.md): what 4,000 simulated boxes did that 400 did not
- [trust](trust.md): joining, and what a stolen box can do
- [cuts-by-site](cuts-by-site.md): learning of a cut once, dials that only success multiplies, and held reads that wait for an event
- [ledger-cuts](ledger-cuts.md): snapshots that cross an uplink once, a tree that follows the map, and who searches in a cut
- [beats](beats.md): a box that loses freshness asks less; proofs by challenge alone, at a rate that the receiver sets
- [signed-freshness](signed-freshness.md): a stolen parent can no longer say that there is no news; challenges that set a clock, and not one for each renewal
- [deferred-batches](deferred-batches.md): a leaf takes the ledger's pushes only when it needs them
- [cost-of-a-message](cost-of-a-message.md): the mesh beside bare Go, and TLS records of our own
- [ledger-batches](ledger-batches.md): two wake-ups a second for fifty publishes, and none of the wait for those who can't
- [mesh](mesh.md): warm connections, and framing. **Replaced** in part by decision 6.
- [scale](scale.md): the climb to 4,000 boxes, and the runs that failed

### For publishers

- [marked-writes](marked-writes.md): a write that a proxy repeats or holds takes effect once
- [a-repeat-is-its-original](a-repeat-is-its-original.md): an S3 undo, and where bytes came from
- [what-a-token-leaves](what-a-token-leaves.md): what ends with a revoked token
- [write-fence](write-fence.md): an abandoned write undoes no later one, and no publisher starves
- [s3-reads](s3-reads.md): confirmed reads, the ledger's dates, and 8 s in place of a guard
- [site-paths](site-paths.md): a pure resolver, one number for a site, and clean URLs
- [origin-queries](origin-queries.md), [gone-origins](gone-origins.md), [access-rules](access-rules.md): each answer kept apart, and which outlast the origin; rules that would leak fail the deploy
- [large releases](large-releases.md): a million files, switched in one small entry
- [releases](releases.md): a folder in one step, and back
- [compression](compression.md): once, on the way in
- [private-buckets](private-buckets.md): signed links that any box can check and none can forge
- [live-video](live-video.md): expiry, and ffmpeg
- [origins](origins.md): an existing server behind a bucket
- [site-rules](site-rules.md): headers, redirects and a page for 404 as part of a release; watching; a service's own path
- [lost-bytes](lost-bytes.md): a deploy asks the holders before it counts a file as saved
- [quotas](quotas.md): a rider who fills the disks through an origin; eviction in the ledger, and purges
- [services-that-remember](services-that-remember.md): transactions in the ledger, appends, secrets and fetches
- [services](services.md): WebAssembly in worker processes, which follows its callers
- [s3](s3.md): the protocol, without a library

### For operators

- [exit-0](exit-0.md): a command succeeds only on the leader's word
- [acme](acme.md): the boxes renew the riders' certificate
- [all-the-parts](all-the-parts.md): a large read in a cut, or at a late box
- [a-moments-full-disk](a-moments-full-disk.md): demand copies outlast it
- [publishers-name](publishers-name.md): no name is both the riders' and the publishers'
- [floating-addresses](floating-addresses.md): a browser outlives its box
- [steering](steering.md): how a rider finds a box that is ready
- [finding-the-venue](finding-the-venue.md): riders who skip its resolver, and a zone that can be delegated
- [top](top.md), [drain-from-anywhere](drain-from-anywhere.md): seeing and running the network from one place
- [watching](watching.md): every box's metrics and log through one trusted box, with no handshake
- [audit-and-expiry](audit-and-expiry.md): whose date ends a token, and a trail that is part of the catalogue
- [upgrade-in-waves](upgrade-in-waves.md): a signed program as an object, and going back with no help from it
- [console](console.md): seeing a network that has no centre
- [one-name](one-name.md): giving each thing one word
- [layout](layout.md): a tree that shows the design, and one way to count and to ask
- [systemd](systemd.md): the unit, run for real
- [release](release.md): the package, the image and the clients' modules
- [requests-and-certificates](requests-and-certificates.md): bounded labels, and where the riders' key goes

### Checking the promises

- [thief](thief.md): an independent check of what a stolen box can do to holders' names, relays and snapshots
- [fault-check](fault-check.md): a judge that shares no code with a box
- [buckets-under-faults](buckets-under-faults.md): a judge for releases, privacy, expiry and origins, seven bugs, and a leak that came later
- [real-processes](real-processes.md): testing with only what an outsider has
- [the-checks](the-checks.md): where the time of `.ci/run` went, and a flaky test that was a bug
- [simulation](simulation.md): whole networks from a seed
- [simulating-at-size](simulating-at-size.md): 4,000 boxes in one process, the storm that it showed, and what a fault costs now
- [power-loss](power-loss.md): cutting the power on separate machines
- [last-look](last-look.md): a move that looked like a dip, and a check that can miss neither

### Measuring

- [half-the-cpu](half-the-cpu.md): an aim that was missed, each change's gain, and 400 boxes before and after
- [finding-flaky-tests](finding-flaky-tests.md): 44,000 repeats, and the races that they showed
- [cost-of-format-7](cost-of-format-7.md): what a round of mends cost reads and publishes
The first baseline is `d60818b3d47aaef925ea24aed14aef18b4a4468b`, the first commit at which a whole network passed its
scenarios on real processes. [The benchmarks](../docs/BENCHMARKS.md) have the present figures.

- [cost-of-format-5](cost-of-format-5.md): what its fixes cost together
- [150-boxes-behind-nat](150-boxes-behind-nat.md): kills, a cut, a flood of missing names and an overloaded publisher
- [known-bugs-settled](known-bugs-settled.md): what became of the doubtful limits, tests and documents of 0.2.0
- [earlier-cases](earlier-cases.md): the outside cases of earlier builds, run on format 6
- [refuting-the-limits](refuting-the-limits.md): attempts to cure what was called unavoidable
- [large-versions](large-versions.md): 64 GiB, as parts with a floor each
- [large-files](large-files.md): work that was set aside, and why
- [past-benchmarks](past-benchmarks.md): the comparisons of earlier builds
- [the-target-again](the-target-again.md): two runs of 400 boxes, and the collapse of 4,000
- [the-stall-in-a-site](the-stall-in-a-site.md): why slow reads never left their site
- [past-scale](past-scale.md): the large runs of earlier builds
- [four-thousand](four-thousand.md): the first whole run at full size, the one box that collapsed in it, and what else nearly failed
- [large-runs](large-runs.md): making a run on hundreds of machines dependable
- [a-lab-that-stays-up](a-lab-that-stays-up.md): late and robbed machines, what a packet costs, and why a large preload was slow
- [h2-riders](h2-riders.md): a connection for each client, by TLS and HTTP/2, for every system
- [lab](lab.md): an instrument that doesn't trust the system
- [peers](peers.md): making nginx and Varnish hard to beat
- [workloads](workloads.md), [two-days](two-days.md): demand that isn't kind, and a scale model of two days
- [one-budget](one-budget.md): what may be fetched ahead, rule by rule
- [one-price](one-price.md): a guess is worth what it does for the slowest reads, and rules have no accounts of their own
- [relayed-guesses](relayed-guesses.md): a new name is forecast like any other, and waste through relays counts threefold
- [unseen-workloads](unseen-workloads.md): first playings of traffic that nobody had tuned for
- [live-workloads](live-workloads.md): streams, feeds and maps, on which Tidewater has little lead over nginx
- [packet-links](packet-links.md): real TCP between boxes on one machine
- [relay](relay.md): shaping links without root. **Replaced** by packet-links wherever TCP's behaviour matters.
