package ledger

import (
	"context"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// Staged returns a name's latest staged versions, newest first.
func (l *Ledger) Staged(name object.Name) []object.Record { return l.catalog.Staged(name) }

// Deploy makes some staged versions a bucket's next release, in one entry, and returns the release's number.
// If request is not empty, and is that of one of the bucket's recent releases, nothing changes.
func (l *Ledger) Deploy(ctx context.Context, bucket string, files []object.Version, rules object.SiteRules, request string) (object.Version, error) {
	return l.deploy(ctx, catalog.Command{Op: catalog.OpDeploy, Key: bucket, Files: catalog.FilesOf(files), Rules: rules, Value: []byte(request)})
}

// Rollback is Deploy with the files and rules of the release before the present one.
func (l *Ledger) Rollback(ctx context.Context, bucket, request string) (object.Version, error) {
	return l.deploy(ctx, catalog.Command{Op: catalog.OpRollback, Key: bucket, Value: []byte(request)})
}

// RollbackFiles lists the staged versions that Rollback would bring back. It lists none for a request that is a repeat.
func (l *Ledger) RollbackFiles(bucket, request string) []object.Version {
	return l.catalog.RollbackFiles(bucket, request)
}

func (l *Ledger) deploy(ctx context.Context, c catalog.Command) (object.Version, error) {
	c.Record.PublishedUnixMs = l.Now().UnixMilli()
	result, err := l.write(ctx, c)
	return result.Previous, err
}
