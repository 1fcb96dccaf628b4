package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/object"
)

func (d *Frontend) buckets(*http.Request) (any, error) { return d.cfg.Ledger.Buckets(), nil }

// configure changes the settings that the request names, and answers with all of the bucket's.
func (d *Frontend) configure(r *http.Request) (any, error) {
	bucket := r.PathValue("bucket")
	var change object.BucketChange
	if err := decode(r, &change); err != nil {
		return nil, err
	}
	if err := d.cfg.Ledger.Configure(r.Context(), bucket, change); err != nil {
		return nil, err
	}
	return d.cfg.Ledger.Buckets()[bucket], nil
}
