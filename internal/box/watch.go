package box

import (
	"context"
	"path/filepath"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/observe/logbook"
	"harborline.example/tidewater/internal/observe/metrics"
	"harborline.example/tidewater/internal/observe/watch"
)

// wireWatching lets trusted boxes read this one's metrics and its log.
func (b *box) wireWatching() error {
	b.metrics = metrics.New(b.measure)
	b.watcher = watch.New(watch.Config{
		Net:    b.mesh,
		Roster: b.ledger.Roster,
		Signer: b.credentials,
		Standing: func() watch.Standing {
			s := b.ledger.Status()
			return watch.Standing{Fresh: s.Fresh, Voters: s.Voters, Stewards: b.ledger.Stewards()}
		},
		Health:       b.health,
		Page:         b.metrics.Write,
		DiskDaysLeft: func(ctx context.Context) *float64 { return admin.Forecast(ctx, b.ledger).DaysLeft },
	})
	b.add("findings", b.watcher.Run)
	b.add("forecast", b.watcher.Forecast)
	b.logs = logbook.NewReader(b.book, b.mesh, b.ledger.Roster)
	return nil
}

// keepLog must wait until the data directory is known to be this box's.
func (b *box) keepLog() error {
	b.book.Keep(filepath.Join(b.cfg.DataDir, "log"))
	b.add("log", b.book.Run)
	return nil
}

func (b *box) measureFindings(p *metrics.Page) {
	if !b.self.Trusted {
		return
	}
	findings, areKnown := b.watcher.Findings()
	p.Flag("findings_known", "Whether this trusted box has lately learned what is wrong with the network. The first scrape starts that.", areKnown)
	for _, f := range findings {
		const help = "1 for each thing that `tidewater status` would report, at each site that it blames."
		p.Gauge("finding", help, 1, "kind", f.Kind, "severity", string(f.Severity), "site", string(f.Site))
	}
}
