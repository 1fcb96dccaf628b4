package box

import (
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/upgrade"
)

// wireUpgrades has the box follow an upgrade if it has a key, and conduct one if it is trusted.
func (b *box) wireUpgrades() error {
	if b.self.Trusted {
		conductor := &upgrade.Conductor{
			Self:   b.self.Box,
			Ledger: b.ledger,
			Voters: func() []roster.Box { return b.ledger.Status().Voters },
			Ask:    b.watcher.Health,
			Log:    b.log,
		}
		b.add("upgrade's conductor", conductor.Run)
	}
	if b.cfg.Program == nil {
		return nil
	}
	b.upgrades = &upgrade.Follower{
		Net:         b.mesh,
		Roster:      b.ledger.Roster,
		Settings:    b.ledger,
		Running:     b.cfg.Program,
		Reader:      b.delivery.Reader,
		CatchUp:     b.ledger.CatchUp,
		IsWell:      func() bool { return b.isReady() && b.ledger.Status().Fresh },
		IsFloorSafe: func() bool { return b.health().BelowFloor == 0 },
		Log:         b.log,
	}
	b.add("upgrades", b.upgrades.Run)
	return nil
}
