package ledger

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"harborline.example/tidewater/internal/ledger/archive"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// exportConfirmTime outlasts an election.
	exportConfirmTime = 10 * time.Second
	// exportEntriesBytes bounds the entries that a backup is given at once. A backup that is further behind asks again.
	exportEntriesBytes = 4 << 20
)

// Export gives a signed catalogue, for archive.Read, that has everything which was committed before the call.
// It is written to a nameless file first, since no flush can be made until the last page has been cut.
func (l *Ledger) Export(ctx context.Context) (io.ReadCloser, error) {
	ctx, cancel := context.WithTimeout(ctx, exportConfirmTime)
	defer cancel()
	if l.Confirm(ctx, func() bool { return false }) != nil {
		return nil, object.Refuse(object.NotNow, "this box can't reach the ledger's leader, so it can't tell what a backup must have")
	}
	file, err := os.CreateTemp(l.config.Dir, "export-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(file.Name())
	if err == nil {
		err = archive.Write(file, l.catalog, l.config.Signer)
	}
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// ExportAfter gives the signed entries that follow a position, for archive.Apply. It refuses with NotFound if the log has forgotten them.
func (l *Ledger) ExportAfter(position object.Version) ([]byte, error) {
	run, err := l.replica.Since(position, exportEntriesBytes)
	if errors.Is(err, chain.ErrForgotten) {
		return nil, object.Refuse(object.NotFound, "%v", err)
	}
	return wire.Encode(run), err
}
