package box

import (
	"path/filepath"
	"time"

	"harborline.example/tidewater/internal/observe/usage"
)

// clockSlack is more than the voters' date can be out by.
const clockSlack = time.Minute

// wireUsage has the box count its reads for `tidewater top`.
func (b *box) wireUsage() error {
	b.meter = usage.NewMeter(filepath.Join(b.cfg.DataDir, "usage"), b.timeOfDay, b.log)
	b.add("usage", b.meter.Run)
	b.usage = usage.New(usage.Config{Net: b.mesh, Roster: b.ledger.Roster, Signer: b.credentials, Meter: b.meter})
	return nil
}

// timeOfDay is the wall clock's, unless the voters' date shows that to be wrong.
func (b *box) timeOfDay() time.Time {
	now := time.Now().Round(0)
	earliest, isCurrent := b.ledger.Date()
	if now.Before(earliest) || isCurrent && now.Sub(earliest) > clockSlack {
		return earliest
	}
	return now
}
