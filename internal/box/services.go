package box

import (
	"context"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/service"
	"harborline.example/tidewater/internal/service/guest"
)

func (b *box) wireServices() error {
	// A worker must be this very program, even after an upgrade has replaced its file.
	program := "/proc/self/exe"
	if _, err := os.Stat(program); err != nil {
		program, err = os.Executable()
		if err != nil {
			return err
		}
	}
	b.services = service.New(service.Config{
		Net:       b.mesh,
		Reader:    b.origins.Fetched(),
		Catalog:   b.ledger,
		Keyring:   b.keyring,
		Gate:      b.gate,
		Network:   b.mark,
		Worker:    []string{program, guest.WorkerCommand},
		Dir:       filepath.Join(b.cfg.DataDir, "compiled"),
		IdleAfter: b.cfg.IdleAfter,
		Decided:   b.delivery.Engine.Note,
		Log:       b.log,
	})
	b.add("services", func(ctx context.Context) error {
		b.services.Run(ctx)
		return nil
	})
	return nil
}
