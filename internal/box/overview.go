package box

import (
	"context"

	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/observe/tally"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// wireOverview has the box keep its history, and describe itself to any box that an operator is asking.
func (b *box) wireOverview() error {
	b.history = tally.NewHistory(b.counters)
	b.add("history", func(ctx context.Context) error {
		b.history.Run(ctx, b.unwell)
		return nil
	})
	b.overview = overview.New(overview.Config{
		Net:     b.mesh,
		Roster:  b.ledger.Roster,
		Tally:   &b.tally,
		Health:  b.health,
		History: b.history,
		Ledger: func() (bool, []roster.Box) {
			s := b.ledger.Status()
			return s.Fresh, s.Voters
		},
		Position:       b.ledger.Position,
		ReadsPerMinute: b.delivery.Engine.ReadsPerMinute,
		Calls:          func() uint64 { return b.services.Stats().Calls },
		UplinkBytes:    b.uplinkBytes,
		Copies:         b.copies,
		Running:        b.services.Running,
		Holders:        b.holders,
		Decisions:      func() []placement.Decision { return b.delivery.Engine.Decisions("") },
	})
	return nil
}

// counters covers riders and publishers, and leaves out the admin port.
func (b *box) counters() tally.Counters {
	c := tally.Sum(&b.tally, b.requests.web, b.requests.s3)
	c.Corrupt = uint64(b.repairer.Rotted())
	return c
}

func (b *box) unwell() bool {
	s := b.ledger.Status()
	return b.ready.Load() && (!s.Fresh || s.ClockError != 0 || s.Rival != "" || b.diskFault() != nil)
}

func (b *box) uplinkBytes() (sent int64) {
	for _, row := range b.mesh.Stats().Sent {
		if row.Remote {
			sent += row.Bytes
		}
	}
	return sent
}
