package run

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/usage"
)

// spendingAhead is how many steps may wait for the boxes to answer. Asking takes less than one.
const spendingAhead = 4

// An accountant writes down what each box spends. The monitor tells it what can be seen from
// outside, and it asks the boxes for the rest on a goroutine of its own.
type accountant struct {
	*session
	inspected system.Inspected
	// names has every process that has been a box, since a killed one is still charged for its last moments.
	names map[int]string
	open  map[string]history.BoxUse
	steps chan []history.BoxUse
}

func newAccountant(s *session, inspected system.Inspected) *accountant {
	return &accountant{
		session:   s,
		inspected: inspected,
		names:     map[int]string{},
		open:      map[string]history.BoxUse{},
		steps:     make(chan []history.BoxUse, spendingAhead),
	}
}

// charge adds one of the monitor's samples to the open step.
func (a *accountant) charge(from, to time.Duration, used usage.Reading, dials map[string]int64) {
	maps.Copy(a.names, a.inspected.BoxesByPID())
	charged := map[string]bool{}
	for pid, process := range used.Processes {
		box := a.names[pid]
		if box == "" {
			continue
		}
		use, begun := a.open[box]
		if !begun {
			use = history.BoxUse{From: from.Round(time.Millisecond), Box: box, Trusted: slices.Contains(a.workload.Trusted, box)}
		}
		use.To = to.Round(time.Millisecond)
		use.CPU += process.CPU
		use.AnonKB = max(use.AnonKB, process.AnonBytes/1000)
		if !charged[box] {
			use.Dials += dials[box]
		}
		charged[box] = true
		a.open[box] = use
	}
}

func (a *accountant) closeStep() {
	uses := slices.Collect(maps.Values(a.open))
	a.steps <- slices.DeleteFunc(uses, func(use history.BoxUse) bool { return use.To <= use.From })
	clear(a.open)
}

// An account is a box's own counts since it started.
type account struct {
	at                                     time.Duration
	messages, handshakes, sentBytes, leads float64
	kinds                                  map[peer.Kind]float64
}

func accountOf(at time.Duration, series map[string]float64) account {
	kinds := map[peer.Kind]float64{}
	for name, value := range series {
		label, found := strings.CutPrefix(name, `tidewater_peer_kind_messages_total{kind="`)
		kind, err := strconv.ParseUint(strings.TrimSuffix(label, `"}`), 10, 8)
		if found && err == nil {
			kinds[peer.Kind(kind)] = value
		}
	}
	return account{
		kinds:      kinds,
		leads:      series["tidewater_ledger_leads_total"],
		at:         at,
		messages:   series["tidewater_peer_messages_total"],
		handshakes: series["tidewater_peer_handshakes_total"],
		sentBytes:  series[`tidewater_peer_sent_bytes_total{to="site"}`] + series[`tidewater_peer_sent_bytes_total{to="remote"}`],
	}
}

// write completes and records each step, until steps is closed. before has the boxes' metrics as the clock starts.
func (a *accountant) write(ctx context.Context, before metrics) {
	last := map[string]account{}
	for box, series := range before {
		last[box] = accountOf(0, series)
	}
	for uses := range a.steps {
		answers := a.scrape(ctx, "", gentleScrape)
		for _, use := range uses {
			series, answered := answers[use.Box]
			if answered {
				now := accountOf(use.To, series)
				use = counted(use, last[use.Box], now)
				use.Suspects = int64(series["tidewater_peers_suspect"])
				use.Leader = series["tidewater_ledger_leader"] == 1
				use.Voter = series["tidewater_ledger_voter"] == 1
				last[use.Box] = now
			}
			a.files.boxes.Write(use)
		}
		a.files.boxes.Flush() // Close reports a failure
	}
}

func counted(use history.BoxUse, was, now account) history.BoxUse {
	restarted := now.sentBytes < was.sentBytes || now.handshakes < was.handshakes || now.messages < was.messages
	if restarted {
		was = account{at: use.From}
	}
	use.Counted = now.at - was.at
	use.Messages = int64(now.messages - was.messages)
	use.Handshakes = int64(now.handshakes - was.handshakes)
	use.SentKB = int64(now.sentBytes-was.sentBytes) / 1000
	use.Leads = int64(max(0, now.leads-was.leads))
	use.Kinds = map[peer.Kind]int64{}
	for kind, sent := range now.kinds {
		if sent > was.kinds[kind] {
			use.Kinds[kind] = int64(sent - was.kinds[kind])
		}
	}
	return use
}
