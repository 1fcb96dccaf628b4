package box

import (
	"slices"
	"strconv"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/metrics"
)

// measure fills one scrape of /metrics. docs/reference/metrics.md lists these names, and the alerts and the dashboard use them.
func (b *box) measure(p *metrics.Page) {
	b.measureLedger(p)
	b.measurePorts(p)
	b.measureCustody(p)
	b.measureTrustedHolder(p)
	b.measureDelivery(p)
	b.measureServices(p)
	b.measureMesh(p)
	b.measureFindings(p)
}

func (b *box) measurePorts(p *metrics.Page) {
	p.Gauge("certificate_expiry_timestamp_seconds", "When the box's certificate runs out. It renews itself well before.", float64(b.credentials.Expires().Unix()))
	p.Gauge("https_certificate_expiry_timestamp_seconds", "When the first runs out of the certificates that clients are shown, or 0 for plain HTTP.", float64(b.ports.certificates.Expires().Unix()))
	p.Flag("https_certificate_behind", "Whether the box has heard of a change of the riders' certificate, and has yet to make it.", b.riders.Behind())
	p.Frontends(b.tally.Stats())
	p.Requests("web", b.requests.web.Read())
	p.Requests("s3", b.requests.s3.Read())
	p.Requests("admin", b.requests.admin.Read())
	p.Counter("access_log_dropped_total", "Lines of the access log that the disk was too slow for, or refused.", b.accessLog.Dropped())
	connections, heldBytes, evicted := b.ports.web.Limiter().Stats()
	p.Gauge("client_connections", "Open connections to the readers' port.", float64(connections))
	p.Gauge("client_held_bytes", "Memory that those connections are reckoned to hold.", float64(heldBytes))
	p.Counter("client_evictions_total", "Connections to the readers' port that were closed to make room.", evicted)
}

func (b *box) measureLedger(p *metrics.Page) {
	ledger := b.ledger.Status()
	p.Flag("ready", "Whether /readyz says 200.", b.readyAt(ledger))
	p.Flag("ledger_vote_withheld", "Whether the box is a voter that has restarted, and may not vote yet.", ledger.WaitingFor != "")
	p.Flag("ledger_fresh", "Whether the box has lately had news that traces to the leader.", ledger.Fresh)
	p.Flag("ledger_leader", "Whether this box leads the voters.", ledger.Fresh && ledger.Leader == b.self.Box)
	p.Gauge("ledger_position", "The newest position in the ledger that the box has.", float64(ledger.Position))
	p.Flag("ledger_voter", "Whether this box is a voter.", slices.Contains(ledger.Voters, b.self.Box))
	p.Flag("ledger_steward", "Whether this box is a steward.", slices.Contains(ledger.Stewards, b.self.Box))
	p.Counter("ledger_leads_total", "Times that this box has been elected leader.", ledger.Leads)
	p.Gauge("ledger_voters", "Voters in the network.", float64(len(ledger.Voters)))
	p.Gauge("ledger_records", "Unreleased versions and deletions in the network.", float64(ledger.Records))
	p.Gauge("ledger_object_bytes", "Bytes of the network's unreleased versions, counted once each.", float64(ledger.Bytes))
	p.Flag("ledger_rival", "Whether another box has lately shown a different ledger.", ledger.Rival != "")
	p.Flag("ledger_releases_held", "Whether a recovery or a restore has yet to be confirmed.", b.ledger.ErasuresFrozen())
	p.Flag("clock_wrong", "Whether the box's wall clock is over 30 s from those of a majority of the voters.", ledger.ClockError != 0)
	p.Gauge("boxes", "Boxes in the network.", float64(len(b.ledger.Roster().Members())))
}

func (b *box) measureCustody(p *metrics.Page) {
	disk := b.budget.Usage()
	p.Flag("disk_sick", "Whether the file system is full, read-only or hung, or gave an error in the last ten minutes.", b.diskFault() != nil)
	p.Gauge("disk_limit_bytes", "The box's budget for object bytes, or as much of it as the file system can provide.", float64(disk.Limit))
	const used = "Object bytes on the box. Uploads on their way in count as floor."
	p.Gauge("disk_used_bytes", used, float64(disk.Floor), "kind", "floor")
	p.Gauge("disk_used_bytes", used, float64(disk.Demand), "kind", "demand")
	p.Gauge("disk_used_bytes", used, float64(disk.Kept), "kind", "kept")

	floor := b.repairer.Status()
	p.Gauge("floor_copies", "Floor copies on the box.", float64(floor.Copies))
	p.Gauge("floor_copies_short", "Floor copies here whose version seems to lack three boxes in two sites, and the versions that should be here and are not.", float64(floor.BelowFloor+floor.Missing+floor.Lost))
	p.Gauge("floor_versions_lost", "Versions that the box is named for, or on a trusted box that no box that answers is, with no floor copy to be found.", float64(floor.Lost+floor.Unreachable))
	p.Gauge("floor_orphans", "Files of unknown fate that have yet to be adopted into lost+found.", float64(floor.Orphans))
	lostFound, _ := b.ledger.Usage(object.LostFound)
	p.Gauge("lost_found_bytes", "The size of the versions in lost+found.", float64(lostFound))
	p.Counter("floor_adopted_total", "Floor copies taken on, for a repair or a move.", uint64(floor.Adopted))
	p.Counter("floor_let_go_total", "Floor copies given up after counting three others.", uint64(floor.LetGo))
	p.Counter("floor_balanced_total", "Floor copies handed to emptier boxes.", uint64(floor.Balanced))
	p.Counter("floor_corrupt_total", "Floor copies found corrupt or unreadable.", uint64(floor.Rotted))
	p.Counter("floor_rescued_total", "Versions with no floor copy to be found, whose floors were made again from a demand copy here.", uint64(floor.Rescued))
}

func (b *box) measureTrustedHolder(p *metrics.Page) {
	kept := b.trustedHolder.Status()
	p.Gauge("kept_copies", "Copies that this trusted box keeps outside the floor.", float64(kept.Copies))
	p.Gauge("kept_released", "Files under released/: what a rule erased in the last 30 days.", float64(kept.Trash))
	p.Gauge("versions_unkept", "Versions in this trusted box's charge that lack copies on trusted boxes in two sites. Sum it over the boxes.", float64(kept.Unkept))
	p.Gauge("holders_distrusted", "Boxes that have claimed a floor copy, and could not show it to a trusted holder.", float64(len(kept.Distrusted)))
	p.Counter("kept_remote_bytes_total", "Bytes fetched from other sites to make kept copies.", b.delivery.KeptRemoteBytes.Load())
	p.Counter("floor_rebuilt_total", "Floor copies made from a kept copy here, because the holders had none or lied.", uint64(kept.Rebuilt))
}

func (b *box) measureDelivery(p *metrics.Page) {
	ordered := b.delivery.Engine.Orders.Stats()
	p.Gauge("orders_standing", "Streams and feeds whose next versions this box takes or sends by standing order.", float64(ordered.Standing))
	p.Counter("orders_received_bytes_total", "Bytes that standing orders have brought here.", uint64(ordered.ReceivedBytes))
	p.Counter("orders_missed_total", "Ordered versions that were not sent in time, and were fetched.", uint64(ordered.Missed))
	placed := b.delivery.Engine.Stats()
	for rule, count := range map[string]int64{
		"clone":    placed.Clones,
		"ahead":    placed.Prefetches,
		"migrate":  placed.Migrations,
		"dissolve": placed.Dissolves,
	} {
		p.Counter("placement_decisions_total", "Placement rules that fired.", uint64(count), "rule", rule)
	}
	p.Gauge("placement_slow_seconds", "The wait that only the slowest few reads in a hundred pass in this neighbourhood, which placement is trying to beat.", placed.Slow.Seconds())
	p.Gauge("placement_prefetch_price", "How many slow reads a prefetch must expect to save for each megabyte that it may waste.", placed.Price*1e6)
	for rule, y := range placed.Yields.All() {
		p.Counter("placement_ahead_bytes_total", "Bytes brought into the site before anyone there asked.", uint64(y.Ahead), "rule", rule.String())
		p.Counter("placement_ahead_read_bytes_total", "Bytes brought into the site before anyone there asked, and then read.", uint64(y.Read), "rule", rule.String())
	}

	fetched := b.delivery.Fetcher.Stats()
	const chunks = "Chunks fetched from other boxes."
	p.Counter("fetch_chunks_total", chunks, uint64(fetched.MateChunks), "source", "site")
	p.Counter("fetch_chunks_total", chunks, uint64(fetched.RemoteChunks), "source", "remote")
	p.Counter("fetch_hedges_total", "Second requests made because the first was late.", uint64(fetched.Hedges))
	p.Counter("fetch_bad_chunks_total", "Chunks from other boxes that failed verification.", uint64(fetched.BadChunks))
	p.Counter("fetch_failures_total", "Chunks that could not be found.", uint64(fetched.Failures))
	p.Gauge("read_ahead_bytes", "Memory for chunks that were fetched ahead of their readers.", float64(b.delivery.Fetcher.ReadAheadBytes()))

	p.Gauge("lag_seconds", "How long work that is ready has lately waited to run.", b.liveness.Lag().Seconds())
	p.Counter("reads_shed_total", "Reads turned away because the box was overloaded.", uint64(b.delivery.Reader.Gate.Shed()))
}

func (b *box) measureServices(p *metrics.Page) {
	services := b.services.Stats()
	p.Gauge("services_hosted", "Services that run on the box.", float64(services.Hosted))
	p.Counter("service_calls_total", "Calls by this box's clients, wherever they ran.", services.Calls)
	p.Counter("service_calls_failed_total", "Calls that trapped, passed a limit or could not be run.", services.Failed)
}

func (b *box) measureMesh(p *metrics.Page) {
	mesh := b.mesh.Stats()
	p.Gauge("peers_warm", "Boxes with an open connection.", float64(mesh.Warm))
	p.Gauge("peers_suspect", "Boxes that have stopped answering.", float64(mesh.Suspect))
	p.Gauge("peers_slow", "Boxes that this one passes over, because they are slow or stopping.", float64(mesh.Slow))
	p.Flag("found_slow", "1 while this box stands aside, since its site-mates find it slow or it is short of CPU.", mesh.FoundSlow)
	p.Flag("cut_off", "1 while most other sites are silent.", mesh.CutOff)
	p.Counter("peer_dials_total", "Attempts to connect to another box.", uint64(mesh.Dials))
	p.Gauge("peer_lanes", "Extra connections that the box has opened, to send more at once.", float64(mesh.Lanes))
	p.Gauge("tcp_held_back", "1 if the host refuses BBR, which slows reads between sites.", float64(min(len(mesh.HeldBack), 1)))
	p.Counter("peer_panics_total", "Handlers of other boxes' messages that panicked. Any at all is a bug.", uint64(mesh.Panics))
	p.Counter("peer_handshakes_total", "Connections opened, by this box or to it.", uint64(mesh.Handshakes))
	p.Counter("peer_relayed_calls_total", "Calls made over other boxes' warm connections.", uint64(mesh.Relayed))
	p.Flag("undialable", "1 while other sites can't dial this box, as behind NAT.", b.whereabouts.status().Undialable)
	p.Gauge("floating_addresses", "Floating addresses that this box holds.", float64(len(b.floats.Held())))
	p.Gauge("floating_connections_listed", "Site-mates' connections that it would reset on taking over.", float64(b.floats.Listed()))
	p.Gauge("home_wards", "Boxes that can't be dialled, and are reached through this one.", float64(mesh.Wards))
	p.Gauge("home_splices", "Connections between two such boxes that this one carries.", float64(mesh.Splices))
	p.Counter("home_spliced_bytes_total", "Bytes that it has carried on them.", uint64(mesh.SplicedBytes))
	sentBytes := map[bool]int64{}
	byPart := map[string]int64{}
	byKind := map[int]int64{}
	var messages int64
	for _, row := range mesh.Sent {
		messages += row.Messages
		byKind[int(row.Kind)] += row.Messages
		sentBytes[row.Remote] += row.Bytes
		byPart[row.Kind.Part()] += row.Bytes
	}
	p.Counter("peer_messages_total", "Requests, notices and answers sent to other boxes.", uint64(messages))
	for kind, sent := range byKind {
		p.Counter("peer_kind_messages_total", "The same, by the number of their kind.", uint64(sent), "kind", strconv.Itoa(kind))
	}
	for part, bytes := range byPart {
		p.Counter("peer_part_bytes_total", "The bytes sent to other boxes, by what they were for.", uint64(bytes), "part", part)
	}
	const sent = "Bytes of messages to other boxes, before framing and TLS."
	p.Counter("peer_sent_bytes_total", sent, uint64(sentBytes[false]), "to", "site")
	p.Counter("peer_sent_bytes_total", sent, uint64(sentBytes[true]), "to", "remote")
}
