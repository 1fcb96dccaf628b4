package box

import (
	"bytes"
	"context"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service"
	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/transact"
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
		Net:     b.mesh,
		Reader:  b.origins.Fetched(),
		Catalog: b.ledger,
		Keyring: b.keyring,
		Gate:    b.gate,
		Network: b.mark,
		Key:     b.credentials.Secret(),
		Transactions: transact.New(transact.Config{
			Ledger:     b.ledger,
			Publisher:  b.publisher,
			ReadStaged: b.readStaged,
			Key:        b.credentials.Secret(),
		}),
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
	b.addAt(doors, "forwarded calls", func(ctx context.Context) error {
		<-ctx.Done()
		b.services.Drain()
		return nil
	})
	return nil
}

// readStaged fetches a version that no name leads to.
func (b *box) readStaged(ctx context.Context, v object.Version) ([]byte, error) {
	rec, isKept := b.ledger.Lookup(v)
	if !isKept {
		return nil, object.Refuse(object.NotFound, "version %d has been erased", v)
	}
	var all bytes.Buffer
	err := b.delivery.Pull(ctx, rec, b.ledger.FloorHolders(rec), true, &all)
	return all.Bytes(), err
}
