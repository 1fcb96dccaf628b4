package box

import (
	"context"
	"net/http"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/frontend/console"
	"harborline.example/tidewater/internal/frontend/overview"
	"harborline.example/tidewater/internal/frontend/survey"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/service"
	"harborline.example/tidewater/internal/service/guest"
)

func (b *box) wireServices() error {
	// A worker must be this very program, even after an upgrade has replaced its file.
	program := "/proc/self/exe"
	if _, err := os.Stat(program); err != nil {
		if program, err = os.Executable(); err != nil {
			return err
		}
	}
	b.services = service.New(service.Config{
		Net: b.mesh, Reader: b.delivery.Reader, Catalog: b.ledger, Keyring: b.keyring, Gate: b.gate, Network: b.mark,
		Worker: []string{program, guest.WorkerCommand}, Dir: filepath.Join(b.cfg.DataDir, "compiled"),
		IdleAfter: b.cfg.IdleAfter, Decided: b.delivery.Engine.Note, Log: b.log,
	})
	b.add("services", func(ctx context.Context) error { b.services.Run(ctx); return nil })
	return nil
}

func (b *box) console() http.Handler {
	view := overview.New(overview.Config{
		Net: b.mesh, Roster: b.ledger.Roster, Tally: &b.tally, Health: b.health,
		Calls:       func() uint64 { return b.services.Stats().Calls },
		UplinkBytes: b.uplinkBytes,
		Copies:      b.copiesAndRunning,
		Decisions:   func() []placement.Decision { return b.delivery.Engine.Decisions("") },
	})
	return console.New(console.Config{Keyring: b.keyring, Gate: b.gate, Look: view.Look, List: b.ledger.List})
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
