package box

import (
	"context"
	"net/http"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/history"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/observe/requests"
	"harborline.example/tidewater/internal/observe/survey"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// wireOverview has the box keep its history, and describe itself to any box whose console is open.
func (b *box) wireOverview() error {
	b.history = history.New(b.counters)
	b.add("history", func(ctx context.Context) error { b.history.Run(ctx, b.unwell); return nil })
	b.overview = overview.New(overview.Config{
		Net: b.mesh, Roster: b.ledger.Roster, Tally: &b.tally, Health: b.health, History: b.history,
		Ledger:         func() (bool, []roster.Box) { s := b.ledger.Status(); return s.Fresh, s.Voters },
		ReadsPerMinute: b.delivery.Engine.ReadsPerMinute,
		Calls:          func() uint64 { return b.services.Stats().Calls },
		UplinkBytes:    b.uplinkBytes,
		Copies:         b.copiesAndRunning,
		Decisions:      func() []placement.Decision { return b.delivery.Engine.Decisions("") },
	})
	return nil
}

// counters covers riders and publishers, and leaves out the admin port.
func (b *box) counters() history.Counters {
	c := history.Counters{Buckets: map[string]history.Traffic{}, Corrupt: uint64(b.repairer.Rotted())}
	for _, bucket := range slices.Concat(b.requests.web.Read(), b.requests.s3.Read()) {
		t := history.Traffic{
			Requests: bucket.Between(0, 599), Bytes: bucket.BodyBytes,
			Errors:   bucket.Between(500, 599) - bucket.Answers[http.StatusNotImplemented], // that is the client's to mend
			Upstream: bucket.Answers[http.StatusBadGateway] + bucket.Answers[http.StatusGatewayTimeout],
		}
		c.Traffic = c.Plus(t)
		if bucket.Name != requests.Other {
			c.Buckets[bucket.Name] = c.Buckets[bucket.Name].Plus(t)
		}
	}
	for _, waits := range b.tally.Stats().Waits {
		for i, count := range waits.Counts {
			c.Waits.Counts[i] += count
		}
	}
	return c
}

func (b *box) unwell() bool {
	s := b.ledger.Status()
	return b.ready.Load() && (!s.Fresh || s.ClockError != 0 || s.Rival != "" || b.diskFault() != nil)
}

func (b *box) copiesAndRunning(name object.Name) (found []survey.Copy) {
	if version, ok := b.services.Running(name); ok {
		found = append(found, survey.Copy{Version: version, Kind: overview.Running})
	}
	return append(found, b.copies(name)...)
}

func (b *box) uplinkBytes() (sent int64) {
	for _, row := range b.mesh.Stats().Sent {
		if row.Remote {
			sent += row.Bytes
		}
	}
	return sent
}
